# SET DEFAULT was checked late under a deferred key

**How it showed.** Under `ON DELETE SET DEFAULT INITIALLY DEFERRED`, a block deleted the parent that the default names. PostgreSQL fails at that DELETE, and we only at COMMIT, if it was still missing then.

**Cause.** That check was treated like the one for NO ACTION. But it is part of an action, and actions are never deferred.

**Fix.** `act` (`crates/sql/src/run/references.rs`) makes it at once.

**Test.** The table `berths` in `tests/sql/sessions/deferred_keys.slt`.

**Cost.** A block that deletes such a parent and puts it back now gets `23503`, as in PostgreSQL.
