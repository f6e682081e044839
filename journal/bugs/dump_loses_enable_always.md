# `pg_dump` lost `ENABLE ALWAYS TRIGGER`

**Found by.** An independent test of recovery.

**How it showed.** The dump had a plain trigger, which a PostgreSQL subscriber does not fire.

**Cause.** It means nothing here, and was not kept.

**Fix.** The trigger keeps it, and `pg_trigger` and backups show it.

**Siblings.** None.

**Cost.** One more optional field, which an earlier release drops.

**Test.** `tests/sql/turned_down_matches.slt`.
