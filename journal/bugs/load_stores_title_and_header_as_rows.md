# Load stores title and header as rows

**Found by** an independent test of the tools.

**How it showed.** `load` stores the header as a row if a title stands above it, even with --header, when the table has one column or the header uses other words.

**Cause.** A header was sought below the first line only if it named two columns.

**Fix.** A lone field that names no column, above a line that may be the header, stops the load.

**Cost.** Such a title must be removed by hand.

**Test.** `tests/defects/tools/load_stores_title_and_header_as_rows.py`.
