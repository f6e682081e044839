# An import that was resumed at another cluster skipped its `setval`s

**Found by** an independent test of imports.

**How it showed.** It succeeded, and the sequence then gave out ids that the rows had.

**Cause.** A step was done if the progress file said so. Only a loaded batch tied that file to a cluster.

**Fix.** [That of the load](load_skips_rows_in_restored_cluster.md): the file names its cluster, and the site is asked for each step's request id.

**Siblings.** The files of `restore` and `retire` name their cluster too.

**Cost.** None.

**Test.** `tests/defects/recovery/import_skips_sequences_in_other_cluster.py`, and `tests/defects/recovery/load_trusts_notes_of_another_history.py`.
