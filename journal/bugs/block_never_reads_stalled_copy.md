# A read-only block never got to read a stalled copy

**How it showed.** In a cut, a block that read its own site's rows and then a stalled copy got `40001` at every retry: behind a pool, after a backoff of over 2 s,
or with the time in its first statement.

**Cause.** The hint that starts a retry from the older prefix went only to the connection's very next transaction, if that came within 2 s and had the same text.

**Fix.** A READ ONLY block leaves its hint with the node too (`Forecast::note_stall`), by role and by the shape of its first statement. Each failure
sends one later such block to the older prefix, within a minute. A block with `max_lag`, `after` or `at` takes none.

**Test.** `tests/defects/reads/block_never_reads_stalled_copy.py`, and `each_block_that_meets_a_stalled_copy_sends_one_later_block_back` in `session/src/forecast.rs`.

**Cost.** The hint can go to a block that begins alike but would not have read the copy. That block gets the older prefix, with the WARNING, and the retry fails once more.
A block that is not declared READ ONLY keeps the narrow rule, since it might go on to write. So does a retry at another node.
