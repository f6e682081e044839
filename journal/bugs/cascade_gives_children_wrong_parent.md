# ON UPDATE CASCADE gave children to the wrong parent

**How it showed.** After `SET number = number + 1`, the children of 1, 2 and 3 all belonged to 4.

**Cause.** Cascades ran in key order, and each found children by the old key, which an earlier cascade had just given to others.

**Fix.** A parent that gives up a key is dealt with before the one that takes it (`in_safe_order` in `run/references.rs`). Keys
that go round in a circle get `23505`, as in PostgreSQL.

**Test.** `tests/sql/foreign_keys.slt`.

**Cost.** Exchanging cascading keys in one statement is refused.
