# After a second loss, loading from a backup gave a row a lost change's version

**How it showed.** C was retired as lost, with B as its heir. B was cut off, changed one of C's rows, and was retired as lost too, with `--backup`.
The older row at the new heir then had the very `_version` of B's lost change, and a compare-and-set succeeded on a row that its client had never seen.

**Cause.** Two fixes took the same step. [The floor](heir_reuses_lost_versions.md) put B's change at 2^34 + 1, and
[loading](versions_repeat_after_lost_port.md) raised every row of the table by 2^34, among them the copy that stood at 1.

**Fix.** Loading raises the table by the highest floor, which is above all that any lost site has given (`tidemark/src/commands/retire/mod.rs`).

**Test.** `tests/defects/placement/backup_step_meets_lost_versions.py`.

**Cost.** After the nth loss of one owner's writer, each run with `--backup` uses n steps of 2^34. A restore's step is 64 of them, so a cluster that has
used that many since its backup was made can have given versions that the restored one gives again.
