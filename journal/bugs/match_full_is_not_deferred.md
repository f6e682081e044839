# MATCH FULL was checked at once under a deferred key

**How it showed.** A block inserted a row whose key was partly NULL, to fill it in later. It got `23503` at the INSERT, where PostgreSQL waits for COMMIT.

**Cause.** `key_changes` (`crates/sql/src/run/references.rs`) failed as soon as it saw such a row.

**Fix.** Such a key is noted like any other, and has no parent. The check, whenever it is due, looks for a child that still has those values and NULLs.

**Test.** `tests/sql/sessions/deferred_keys.slt`.

**Cost.** That check cannot seek by a NULL, so it may read all of an owner's children, once for each different key that is partly NULL.
