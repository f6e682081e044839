# 100,000 rows are refused for their foreign keys (open)

**How it shows.** One INSERT or COPY of 100,000 small rows gets `54000` if their table has 18 foreign keys of a short text and an integer. An INSERT passes with 16 and fails with 17. The keys need not be deferred, and their parents may all be there.
The same rows commit as two statements of one transaction.

It breaks P8. The interface promises 100,000 rows with no condition, and [the limits](../../docs/limits.md#sizes) say "always". They also allow a statement to collect only 256 MiB of rows, but this one asks for none to be collected.

**Cause.** Foreign keys are checked at the end of a statement. Until then it keeps a note for each key of each row, and these count towards its 256 MiB (`add_key_changes` in `crates/sql/src/run/references.rs`). Wider values reach that sooner.

**What was tried.** Leaving out a note that equals a recent one let the rows in if they shared a parent, but not if each had its own. It would have mended the script and not the bug, and was dropped.
A fix needs one note for each row, or an allowance for them that fits the node's budget. Neither was built.

**Test.** `tests/defects/sql/many_foreign_keys_refuse_promised_rows.py`. It is expected to fail.
