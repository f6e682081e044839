# A migration that read its own new table always got 40001

**How it showed.** A block made a table, selected from it or inserted with RETURNING, and then added NOT NULL, CHECK or UNIQUE to a table that other sites write. It got `40001` at every try, with no other client.

**Cause.** The constraint's trial takes table ids in a transaction of its own. When the block ran again, its new table had a later id, and so another OID. The OID that a result column comes from was part of the answer that must hold.

**Fix.** `Answer::digest` (`crates/executor/src/program.rs`) takes a column's name, type and modifier, and leaves out its origin, as the check of a prepared statement already did.
A block that has been shown the new table's OID as a value, as from `pg_class`, still gets `40001`, since that answer does change. It must add the constraint first, or in another transaction.

**Test.** `tests/defects/schema/migration_loses_to_its_own_trial.py`, which said DEFECT before the fix.

**Cost.** The digests in a program differ from an older build's, so a block whose node and leader run different builds gets `40001`. None is stored.
