# An IN list gave wrong rows and values at a copy

**How it showed.** In random programs that ran on two sites and on PostgreSQL 15, `WHERE a IN (3, c)` found at a copy a row with `a = 5` and `c = 4.0`.
`SELECT free ... WHERE free NOT IN (1, 2, rate)` showed 3 for a `free` of 500. The owner answered rightly. It took an integer column, and a list whose members are not all compared as integers.

**Cause.** A copy hands out only a row's summary, in which an integer column is clamped if the query has as many comparisons of it with known values as it has references to it.
Such a list is compiled into one test for each member, all from one reference, so the counts could agree although the column had other uses.

**Fix.** `separate_tests` (`crates/sql/src/compile/operator.rs`) records a reference for each test. No other place makes several recorded comparisons of one reference.

**Test.** `tests/defects/sql/in_list_reads_clamped_copy.py`, which said DEFECT before the fix, and `tests/sql/summaries.slt`.

**Cost.** Such a query waits for every change to that column, as the documents say of IN lists.
