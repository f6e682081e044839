# A restored foreign key let a parent be deleted

**How it showed.** If a copy had been dropped since the key was made, the restored key missed children at another port, or could
not be made and stopped the restore.

**Cause.** A key remembers between which owners there may be references. The restore worked that out anew from the target's
copies.

**Fix.** The backup has those pairs, and the restore adds them with `tidemark.restore_crossings`. For an older backup it finds
them in the rows (`backup/crossings.rs`). A restored key between two homes needs no copy.

**Test.** `tests/defects/backups/restored_foreign_key_admits_orphans.py`;
`an_older_backups_foreign_keys_protect_the_parents_that_other_owners_refer_to` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** As in the old cluster, a DELETE that cannot see such children gets `55T03`. For an older backup, the child's file is
read once more for each key that can cross owners, and if the parent's owner is outside its key, a hash of each parent is held in
memory.
