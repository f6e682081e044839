# 100,000 rows are refused for their foreign keys

**How it shows.** One INSERT or COPY of 100,000 small rows gets `54000` if their table has 18 foreign keys of a short text and an integer. An INSERT passes with 16 and fails with 17. The keys need not be deferred, and their parents may all be there.
The same rows commit as two statements of one transaction.

It breaks P8. The interface promises 100,000 rows with no condition, and [the limits](../../docs/limits.md#sizes) say "always". They also allow a statement to collect only 256 MiB of rows, but this one asks for none to be collected.

**Cause.** Foreign keys are checked at the end of a statement. Until then it keeps a note for each key of each row, and these count towards its 256 MiB (`add_key_changes` in `crates/sql/src/run/references.rs`). Wider values reach that sooner.

**What was tried.** Leaving out a note that equals a recent one let the rows in if they shared a parent, but not if each had its own. It would have mended the script and not the bug, and was dropped.

**Fix.** Once a statement has 256 notes, it checks each further child at once, and notes only those that have no parent yet. That is as sound as the early try of a deferred check: only a later write of the parent can break it, and that makes its own check.
It stops doing so once it has written a parent, where the order of checks and cascades could show. Parents that were found are remembered, so children that share one cost one read.

**Missing parents.** Under a deferred key, those needed [another fix](many_deferred_keys_refuse_promised_rows.md). The first version also looked for each of those twice, which doubled the transaction's reads and broke `repeated_deferred_check_counts_again`. So a key that has missed 16 times is left until the end.

**Test.** `tests/defects/sql/many_foreign_keys_refuse_promised_rows.py`.
