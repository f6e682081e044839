# A key from a large table to itself was made over an orphan

**Found by** an independent test of [constraints that are proved in steps](check_on_large_home_table_always_fails.md). No release had it.

**How it showed.** While the key was being added, one UPDATE gave a row a parent and took that parent's key away. Both succeeded.

**Cause.** A key on trial was checked as each row was computed, when none of the statement's rows was stored.

**Fix.** A lost parent, and a child that lacks one, are checked at the statement's end, in the queue that keys in force use (`TrialCheck`).

**Siblings.** A statement that writes two tables, and one that exchanges parents' keys. Both are in `crates/sql/tests/engine/stepwise.rs`.

**Cost.** None.

**Test.** `tests/defects/schema/key_on_own_table_is_validated_over_orphan.py`.
