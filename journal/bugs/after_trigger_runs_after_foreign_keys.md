# An AFTER trigger with an early name runs after the foreign keys (open)

**Found by** [an independent check](../checking-the-new-ways-to-write.md), beside PostgreSQL 15.

**How it shows.** A trigger called `"Early"` counts no children after its parent's deletion has cascaded, where PostgreSQL's counts one. One that inserts a missing parent comes too late, and the statement gets `23503`.

**Cause.** In PostgreSQL a foreign key is a set of triggers called `RI_ConstraintTrigger_...`, and a row's triggers fire by name. Here the keys always go first, which is right for every name in lower case.

**Why it is open.** It was found too late to reorder them safely. To refuse such names would stop every schema that has one, though few of those triggers look at the other table.

**Test.** `tests/defects/sql/after_trigger_runs_after_foreign_keys.py`, which is expected to fail. Its right answer was checked on PostgreSQL 15.
