# A key on a large table was proved in UTC

**Found by** an independent test of [constraints that are proved in steps](check_on_large_home_table_always_fails.md). No release had it.

**How it showed.** A key from `timestamp` to `timestamptz` was made over an orphan, and refused for good rows.

**Cause.** Its validations did not carry the session's zone, as those of a CHECK do.

**Fix.** Both carry it, for the older rows and for writes meanwhile.

**Cost.** None.

**Test.** `tests/defects/schema/key_on_large_table_is_validated_in_utc.py`.
