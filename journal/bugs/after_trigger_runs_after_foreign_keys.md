# An AFTER trigger with an early name ran after the foreign keys

**Found by** [an independent check](../checking-the-new-ways-to-write.md), beside PostgreSQL 15.

**How it shows.** A trigger called `"Early"` counts no children after its parent's deletion has cascaded, where PostgreSQL's counts one. One that inserts a missing parent comes too late, and the statement gets `23503`.

**Cause.** In PostgreSQL a foreign key is a set of triggers called `RI_ConstraintTrigger_...`, and a row's triggers fire by name. Here the keys always went first, which is right for every name in lower case.

**Fix.** Such a trigger is queued ahead of its row's keys. Refusing those names would have stopped every schema that has one.

**Test.** `tests/defects/sql/after_trigger_runs_after_foreign_keys.py`. Its right answer was checked on PostgreSQL 15.
