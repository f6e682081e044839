# Load stored a partly known header as a row

**Found by** an independent test of the clients.

**How it showed.** `load` stores a title or a header as a row, and puts later values into the wrong columns, if the header differs by one name.

**Cause.** A header under a title needed two known names, and a second header the very same names as the first. Any narrower line below `\.` was
dropped.

**Fix.** A line under a title is judged as a first line is. A later line is a header if it has two of the names, they are half its values, and it has
no owner and no number. Only SQL may follow `\.`. The test ends at a row's first number or owner, where the former one compared every pair of cells.

**Cost.** A row of text that looks so stops the load. It needs a file with no header, and `--no-header`.

**Test.** `tests/defects/tools/load_stores_partly_known_header_as_row.py`.
