# After a `retire` that was cut short, the heir's standby never got the inherited rows

**Found by** an independent test of takeovers.

**How it showed.** The heir sold from the rows, `status` said that all was well, and they were lost with the heir.

**Cause.** The standby's copies were put off until after the acceptance, and the cluster accepts by itself only if no row is incomplete. It does not know which tables exist, so that takes a copy of every table, named or not. An heir that was not the standby therefore always needed the command.

**Fix.** If some part had no copy, the gathering fills the standby along with the heir, before any row opens. Otherwise the command plans for the acceptance whenever it has shown nothing as incomplete. `status` names a retirement that is unfinished.

**Siblings.** The same rows had no second copy for as long as the operator took to accept the others. With a backup, even a takeover by the standby was planned so that it needed the command. Still so: if every part had a copy and some are incomplete, the standby is filled only after the acceptance.

**Cost.** Such a gathering waits for the standby's fill too, which sends as many rows as the heir's would.

**Test.** `tests/defects/recovery/cut_short_retire_leaves_rows_without_second_copy.py`. We first mended only the plan, and the script showed that the cluster still stopped.
