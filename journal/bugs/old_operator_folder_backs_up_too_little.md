# A backup from an old operator's folder lacked a port

**How it showed.** It said "Saved", and had no row of a port and a group that `apply` had added.

**Cause.** The sites and owners came from the folder's cluster file.

**Fix.** Each site says which owners there are and who writes them, in the block that the rows are read in (`backup/owners.rs`). A
site that the folder lacks is refused, unless `--without` names it. The sites also say whose rows a lost site has left unaccepted,
and the backup then says that those may be incomplete. A row that a site sends for another owner than it was asked for fails the
backup.

**Test.** `tests/defects/backups/old_operator_folder_backs_up_too_little.py`;
`a_lost_site_gets_back_rows_whose_parents_come_later_and_a_backup_says_what_is_unaccepted` in
`crates/tidemark/tests/backup/exactness.rs`.

**Cost.** A folder that lacks a site makes no backup until it is brought up to date.
