# An heir outside a group ran a request again that had written only that group's rows

**Who found it.** An independent test of receipts.

**How it showed.** With no standby or backup, a request that picks its pool by the local site sold twice. One that named the group got `42501`, though it had committed.

**Cause.** Its only receipt was with the group's rows, which the heir never gets.

**Fix.** Such a request also leaves a receipt with its site's home rows. Each holder of the group's rows gets both in one update, and the heir gathers the furthest copy of the home rows.
It has no fingerprints, so the repeat gets `55T07`.

**Cost.** Every site gets the id of each request that writes a group's rows, if the group has other members and some site does not hold those rows. It keeps that for 24 hours. The traffic was not measured.

**Test.** `tests/defects/takeover/heir_runs_group_request_again.py`.
