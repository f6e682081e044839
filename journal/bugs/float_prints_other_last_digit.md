# A few floats print with other last digits

**Found by** an independent test of the clients.

**How it showed.** `1e23::float8` prints as `1e+23`, and in PostgreSQL as `9.999999999999999e+22`. Both read back as the same number.

**Cause.** Rust's shortest digits round a tie up, and may lie on the edge of the number's interval. PostgreSQL's round to even, and stay inside.

**Fix.** None: it is open. The digits are easy to change, but an index on an expression may hold a float's text. Its stored entries would then no longer be found, which is worse than this bug. A fix needs those indexes to be rebuilt at the upgrade.

**Cost.** None.

**Test.** `tests/defects/sql/float_prints_other_last_digit.py`, which is expected to fail.
