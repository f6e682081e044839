# The tools made unsafe choices unasked

**How it showed.** `deploy` only warned of a cluster whose rows had no second copy, and took any memory budget. Any command saved to a bucket in the clear. The connection strings let libpq give its password to a captured node.

**Fix.** Each choice is refused until it is named in `--accept-risk` (`tidemark/src/risks.rs`), and the strings have `channel_binding=require`.

The waiver is a flag and no key of the cluster file. A key would have to be stored with the plan, and the files of running clusters lack it, so their nodes could not have demanded it. Commands compare with what the
cluster has, and refuse only what is new. A node that is started by hand on an edited file is not checked.

A new site without a standby, by `apply`, still gets only the warning. `up` is for trials, and demands no second copy.

**Test.** `tests/defects/guards/unsafe_choices_are_made_unasked.py`.
