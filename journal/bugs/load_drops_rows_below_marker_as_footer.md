# `load` took rows below the end marker for a footer

**Found by** an independent test of the clients.

**How it showed.** Rows with commas, below the `\.` of a file with tabs, were dropped in silence.

**Cause.** Any number of lines of one field counted as a footer.

**Fix.** A footer is one line, with none of the delimiters that `load` knows. The load also says from which line on it has skipped text.

**Cost.** A longer footer, or one with a comma, stops the load.

**Test.** `tests/defects/tools/load_drops_rows_below_marker_as_footer.py`.
