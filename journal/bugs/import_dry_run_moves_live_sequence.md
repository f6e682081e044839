# A dry run moved a live sequence

**Found by** an independent test of the fixes to the tools.

**How it showed.** `import --dry-run`, and an import that is refused, set a live sequence back and say that nothing was changed. It then gives its
values again.

**Cause.** An earlier fix made the rehearsal try the dump's `setval` calls. A rollback undoes one only if it also undoes the sequence.

**Fix.** The rehearsal tries only those whose sequences do not exist yet.

**Cost.** A `setval` of an existing sequence can be refused after a dry run has passed. That is before any row is sent.

**Test.** `tests/defects/tools/import_dry_run_moves_live_sequence.py`.
