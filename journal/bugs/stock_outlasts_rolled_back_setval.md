# A busy sequence ignored a setval that was rolled back

**How it showed.** A client had drawn 60 values, and its node's stock had put the counter at 160. After `setval('s', 160)` and ROLLBACK the next value was 61, with no warning. PostgreSQL gives 161. No value was given twice.

**Cause.** The call that [keeps a `setval`](rollback_takes_sequence_back.md) did nothing if the counter was already that far, so the stocks stayed.

**Fix.** It now sets such a counter to where it is, which ends the stocks. As before, it leaves one alone that is in another epoch than the `setval` found.

**Test.** `tests/defects/sessions/stock_outlasts_rolled_back_setval.py`.

**Cost.** A gap, and `40001` for open blocks that have drawn from those stocks, as after any `setval`.
