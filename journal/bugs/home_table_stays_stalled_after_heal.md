# A copy of home tables stayed stalled after the heal

**How it showed.** After a short one-way cut and an election at the home, a port's reads of the home's tables answered from before the cut, for good.

**Cause.** A home pinged the ports with which it shared no other rows without asking for replies. A port answered a new leader once. If that
ping was lost, the home never learnt where the port stood in its stream, or which node led it, and sent it no more marks.

**Fix.** A home now needs every other site as it does a neighbour (`Contacts::need_those_with_business`), so each keeps replying. The home also
notices when one falls silent, which `status` and the survey of a leader's links go by.

**Test.** `tests/defects/reads/home_table_stays_stalled_after_heal.py`.

**Cost.** Every site sends each home about ten small pings a second.
