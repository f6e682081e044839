# Retiring a standby left its ports without one

**Who found it.** An independent reading of the manual's limits.

**How it showed.** A port's standby was retired, alive or lost. When the port was lost afterwards, none of its rows was left.

**Cause.** A retirement dropped the lines that named the site as a standby. [A warning](retirement_leaves_advice_behind.md) had been added, but no standby.

**Fix.** The heir takes the duty over. At a handover it is filled before the old standby drops its copies. A lost site's *wards* are noted at its removal and pass on at the acceptance,
and the fill is left to the change that stocks standbys, so the takeover does not wait for it.

**Cost.** The heir's disk. For a lost site it needs format 11, since every node works the acceptance out again. A port that is itself its standby's heir gets only the warning:
any other site would hold its rows without the operator having chosen it.

Between a loss and the end of that fill, rows have one copy. No design avoids that, since the second copy is what was lost. If `retire` waited, the copy would come no sooner and
the applications would move later. So it says so, and `await_standby` acknowledges no write meanwhile.

**Test.** `tests/defects/takeover/retired_standby_leaves_port_unprotected.py`. `retirement_leaves_advice_behind.py` now asks for the warning where the ward is the heir.
