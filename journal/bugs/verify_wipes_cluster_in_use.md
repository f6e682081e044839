# `verify --dir` wiped disks of a cluster with a user's tables

**How it showed.** A review ran it on a cluster that had a table of its own, and it killed nodes and wiped disks there.

**Cause.** It only failed if one of its own tables' names was taken.

**Fix.** Unless it runs `--beside`, it refuses a cluster with any table, before it does anything.

**Test.** `a_history_is_recorded_beside_other_tables_and_judged_by_a_log_of_outside_faults` in `crates/tidemark/tests/evidence.rs`.

**Cost.** None.
