# Load takes second header for row

**Found by** an independent test of the tools.

**How it showed.** `load` stores a header that comes again as a row unless it has the very same bytes, and then puts the values below it into the wrong columns.

**Cause.** A line was compared with the header byte by byte.

**Fix.** The names are compared in any order and spelling, and a later byte order mark stops the load.

**Cost.** Joined files must be mended or loaded apart.

**Test.** `tests/defects/tools/load_takes_second_header_for_row.py`.
