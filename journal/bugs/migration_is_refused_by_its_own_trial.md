# A migration was refused by its own trial

**How it showed.** One transaction wrote a bad row, mended it, and added a CHECK, NOT NULL or UNIQUE. It got `55000`, or `40001` in a block, at each retry.
So did one that deleted a parent and then added a foreign key to its table.

**Cause.** The transaction runs again once the owners have vouched for their rows. From then on they refuse any write that would break the constraint, and took its own for one.

**Fix.** A validation records its transaction, whose writes it lets through (`is_own` in `crates/sql/src/validation.rs`). They come before the constraint, and the statement that
adds it already looks at the rows of each owner that its transaction has written. A duplicate is listed as a suspect, which that statement checks.

**Test.** `tests/defects/schema/migration_is_refused_by_its_own_trial.py`, which said DEFECT before the fix. It also checks that a row which is not mended fails the constraint.

**Cost.** One more field in the catalog, while a constraint is being added. A validation without it refuses as before.
