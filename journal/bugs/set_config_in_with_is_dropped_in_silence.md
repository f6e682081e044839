# `set_config` in a WITH was dropped in silence

**Found by** an independent test of the core.

**How it showed.** `WITH s AS (SELECT set_config('tidemark.request_id', ...)) INSERT ... FROM s` ran without the id, so its repeat wrote again. With `await_standby`, a sale was answered and then lost.

**Cause.** That use is unsupported, but the `0A000` came only when the call was evaluated. The function did not count as volatile, so the planner dropped the unused column.

**Fix.** It is volatile, as in PostgreSQL. Refusing it while compiling would break `pg_dump`, which calls it for rows of `pg_settings` that are not there.

**Cost.** Such a statement now gets `0A000`.

**Test.** `tests/defects/sql/set_config_in_with_is_dropped_in_silence.py`.
