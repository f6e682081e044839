# A copy of a cluster's folders could take over the first cluster's backup

**How it showed.** In a review, before any release had it. The script showed that nothing named the cause, but its restore still gave the first cluster's rows.

**Cause.** Both have one id. The copy's log does not go on from what was saved, so once it is the longer, the copy sees a gap and saves a new base. A restore takes the newest.

**Fix.** A leader that finds the chain still growing begins none of its own, and reports that.

**A wrong guess.** We first built checksums against two clusters adding to one chain. That needs both to take office within one request to the store, so they were taken out.

**Test.** `tests/defects/backups/copied_cluster_spoils_backup.py`.
