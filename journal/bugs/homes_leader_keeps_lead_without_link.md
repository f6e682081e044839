# A home's leader that alone had lost its link to a port never handed over

**How it showed.** At `a4fe59d`, with only that link cut, the port's copy of the home's tables stayed stalled, though the home's other nodes reached it.

**Cause.** The home did not ask such a port for replies, so it never found it silent, and began no survey of its members' links.

**Fix.** [The same as for a copy that stayed stalled after the heal](home_table_stays_stalled_after_heal.md).

**Test.** `tests/defects/reads/homes_leader_keeps_lead_without_link.py`.

**Cost.** None beyond that fix's.
