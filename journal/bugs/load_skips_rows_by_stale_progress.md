# A progress file for another table or cluster made a load skip rows

**How it showed.** `load` and `restore` exited 0 with rows missing, after the table had been made anew, or on another cluster.

**Cause.** The progress file named only the statement, or the backup.

**Fix.** A table has an identity: its serial, and the microsecond at which it was made or last truncated. Each batch is noted with
it, and so is each table that a restore makes. A run that resumes sends nothing if it differs, or if the table has fewer rows than
were loaded. Both commands check the identity again before they exit 0.

**Test.** `tests/defects/backups/load_skips_rows_by_stale_progress.py`;
`a_load_does_not_resume_into_a_table_that_has_been_emptied` in `crates/tidemark/tests/load.rs`.

**Cost.** A table's entry has a new field. The count stops at a million rows for each site, and sees only that there are too few.
So it can miss a DELETE between two runs, and it refuses a load whose rows an application has meanwhile deleted on purpose.
