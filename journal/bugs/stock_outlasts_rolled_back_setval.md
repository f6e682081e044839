# A busy sequence can ignore a setval that is rolled back

**Still open.** It breaks P92. No value is given twice.

**How it shows.** A client has drawn 60 values, and its node's stock has put the counter at 160. After `setval('s', 160)` and ROLLBACK the next value is 61, with no warning. PostgreSQL gives 161.

**Cause.** The call that [keeps a `setval`](rollback_takes_sequence_back.md) does nothing if the counter is already that far, so the stocks are not ended.

**What was tried.** Nothing yet, for lack of time. In that case `SetCounters::advance` should set a counter that has stocks to where it is, which ends them.

**Test.** `tests/defects/sessions/stock_outlasts_rolled_back_setval.py`, which is expected to fail.
