# `DROP ROUTINE` and `ALTER ROUTINE` had a function's tags

**Found by.** An independent test of sameness with PostgreSQL.

**How it showed.** `DROP FUNCTION` and `ALTER FUNCTION`.

**Cause.** There were no such tags.

**Fix.** Two new ones, from format 13 on, since tags are sent and stored.

**Siblings.** `OWNER TO`, for a routine and for a procedure.

**Cost.** None.

**Test.** `tests/defects/sql/drop_routine_has_other_tag.py`.
