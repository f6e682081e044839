# A failing backup deleted a finished one

**How it showed.** One run waited for a site, and a second saved a backup into the same, still empty, folder. The first then
emptied it.

**Cause.** Nothing claimed the folder, and a failed attempt removed every file in it.

**Fix.** A run works in a folder with a random name inside the one it was given, which makes that one non-empty for others. It
moves the files up at the end, the checksums last, and only ever deletes its own folder (`backup/workspace.rs`).

**Test.** `tests/defects/backups/failed_backup_deletes_good_one.py`;
`a_backup_that_fails_spares_one_that_has_taken_the_place_of_its_folder` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** A backup that is killed leaves `unfinished-...` behind, which must be removed before the folder is used again.
