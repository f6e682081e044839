# A dry run passed rows with mixed line ends

**Found by** importing one dump as different programs would save it.

**How it showed.** The dry run passed, and the import stopped after it had made the tables.

**Cause.** The first pass took LF and CRLF alike, and COPY takes only one kind.

**Fix.** The first pass names the row that ends otherwise.

**Cost.** None.

**Test.** `tests/defects/tools/dry_run_passes_mixed_line_ends.py`.
