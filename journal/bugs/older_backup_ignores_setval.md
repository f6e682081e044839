# After the restore of an older backup, `setval` back was acknowledged and ignored

**How it showed.** `setval('s', 10)` returned 10, and the next value was 51.

**Cause.** Such a backup has only the values that had not been drawn, so the earlier ones belonged to no site.

**Fix.** The site that has the first block gets all the values before it, behind its counter (`Sequence::restore_drawn_values`).
That is the site that made the sequence, unless it has used up a block or is not in the target.

**Test.** `a_backup_that_its_own_release_could_not_restore_comes_back` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** At any other site, `setval` cannot go back to the values that this site had drawn before the backup. Its next value is
then a later one.
