# `import` stopped at a `setval` that the dry run had passed

**Found by** an independent test of the tools.

**How it showed.** A sequence of 1 to 99 that stood at 97 got `0A000` after the rows were in, at each try.

**Cause.** The rehearsal left out the calls of `setval`.

**Fix.** It has them, and the import runs them before the rows.

**Cost.** Such a sequence must still be widened, since it leaves some site no value.

**Test.** `tests/defects/tools/import_stops_midway_at_statement_that_dry_run_passed.py`.
