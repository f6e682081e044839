# Load drops lines in silence

**Found by** an independent test of the tools.

**How it showed.** `load` reports success, but has dropped rows of NULLs, or every row below a line \. of two joined exports, and does not say so.

**Cause.** The reader of `text` stopped at `\.`, and lines of empty fields counted as blank.

**Fix.** Rows below the marker stop the load in every format. Skipped lines of empty fields are reported, with the first one's number.

**Cost.** Such lines are still not stored: spreadsheets write them for no row.

**Test.** `tests/defects/tools/load_drops_lines_in_silence.py`.
