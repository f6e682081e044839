# In a function with EXECUTE, a loop's rows were wrong from the eleventh on

**Found by.** An independent test of PL/pgSQL.

**How it showed.** Thirty bookings were charged a fee that the loop's body had overwritten. With a smaller body the statement panicked.

**Cause.** The loop's query has a copy of the frame just above the function's. A late step grew the function's frame in place, over that copy.

**Fix.** A late step sets aside all that is above its frame while it runs.

**Cost.** None.

**Test.** `tests/defects/sql/loop_body_overwrites_query_in_function_with_execute.py`, and `tests/sql/executed.slt`, which runs on PostgreSQL too.
