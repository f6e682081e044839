# `load` stored the blank lines of a list

**Found by** an independent test of the clients.

**How it showed.** Each blank line of a one-column `.txt` file became a row with the empty string.

**Cause.** The format `text` was guessed for one column, and to COPY such a line is a row.

**Fix.** Blank lines are rows only if that format was given, or the file has `\N`. Otherwise they are skipped, and the load says so.

**Cost.** A list that COPY wrote, and that has empty strings, needs `--format text`.

**Test.** `tests/defects/tools/load_stores_blank_lines_of_one_column.py`.
