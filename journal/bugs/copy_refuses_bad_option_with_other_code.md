# COPY refuses a bad option with another code than PostgreSQL's

**Found by:** [3,000 random COPYs beside PostgreSQL](../checking-format-12.md).

**How it showed:** `FORCE_NULL` on a column that does not exist gets `42P10`, and not `42703`. Nothing is loaded either way.

**Cause:** the session binds the options to the copied columns, and is not told the table's others.

**Fix:** the statement's description has them. `FORCE_NOT_NULL` had the same mistake.

**Cost:** none.

**Test:** `tests/defects/sql/copy_refuses_bad_option_with_other_code.py`.
