# A parent could not be renamed while its write had left a deferred check

**How it showed.** A Django migration changed a referenced key and then the rows that refer to it, in `RunPython`. Its `AlterModelTable` on the parent then got `0A000` (P95).
PostgreSQL 15 allows that, and so did we until [a check remembered which table was written](portal_tags_and_deferred_errors_differ.md).

**Cause.** The check remembers that table by its name, so the rename was refused.

**Fix.** The rename gives such checks the new name (`move_deferred_checks`).

**Test.** `tests/defects/sessions/parent_with_deferred_check_cannot_be_renamed.py`, which passes on PostgreSQL 15 too.

**Cost.** None. Renaming the child is refused, as it always was.

**Review.** 756 random transactions ran beside PostgreSQL 15, with renames, swaps of two parents' names, other schemas, savepoints and other DDL under waiting checks. Each COMMIT ended alike in both.
