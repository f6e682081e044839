# A comment kept every backup from being called saved

**How it showed.** After `COMMENT ON INDEX t_pkey`, or after a constraint with a comment had been dropped, `backup` and `restore`
exited non-zero. The second comment could not even be removed. A comment on the schema `public` was silently left out. Random DDL
with a backup after each statement found the first two.

**Cause.** While restoring, the name of a key that rows are stored by was not looked up, so that older backups may double it. Only
DROP INDEX and DROP COLUMN removed their comments. The dump passed over `public`.

**Fix.** Such a name is free to be taken in a restore, but is still found. A table's entry drops the comments on parts that it no
longer has whenever it is written, and a rename moves only the comment whose subject has lost the name. The dump has the comment
on `public` if it is not the standard one. In an older backup, a comment on a constraint that is not there is passed over.

**Test.** `the_comments_on_all_that_is_still_there_come_back` in `crates/tidemark/tests/backup/exactness.rs`.

**Cost.** None known.
