# 100,000 rows were refused for their deferred keys

Found by a review of the journal. With 18 deferred keys and no parents yet, one INSERT got `54000`. Two of half the size passed.

**Cause.** Each missing parent kept a note until the statement's end, within its 256 MiB.

**Fix.** From 200,000 notes on, such a check is put off until COMMIT at once, as the statement's end would do.

**Cost.** A parent that comes later in the same statement is then looked for again at COMMIT.
Keys of many hundred bytes, or a statement that also changes parents, can still reach the 256 MiB.

**Test.** `tests/defects/sql/many_deferred_keys_refuse_promised_rows.py`.
