# `upgrade --without` waited for the absent port

**Found by** an independent test of the operator's tools.

**How it showed.** It failed with `55T02` if a foreign key on a generated column read a copy of that port's rows. Under `leave_behind = false` it did not end.

**Cause.** Only the absent site's own steps were left out. Those at the others ran under `max_lag = 0`, and read the stalled copy.

**Fix.** The steps are told who is absent, and leave out the rows that it writes, also as parents. They then ask for no fresh view, since the harm that they look for is older.

**Siblings.** A group with an absent member is left out too.

**Cost.** Those rows are not checked, which the command says.

**Test.** `tests/defects/recovery/upgrade_without_port_fails_for_want_of_it.py`.
