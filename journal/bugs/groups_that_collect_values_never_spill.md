# Groups that collect values never spilled

Found by an independent test of SQL. string_agg over interleaved groups got 54000.

**Cause.** Only a new group could begin the spilling, and rows of known groups always stayed in memory.

**Fix.** Any growth can begin it. If an aggregate collects values, all later rows go through the sorter, and a known group then goes on from its state.

**Cost.** Such queries use the disk from 32 MiB on. Not measured.

**Test.** `tests/defects/sql/groups_that_collect_values_never_spill.py`.
