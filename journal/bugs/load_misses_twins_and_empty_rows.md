# `load` left out a row of NULLs

**Found by** a review of the fix for `load_drops_lines_in_silence`.

**How it showed.** A line `,` was skipped with a remark, although COPY writes a row of NULLs like that.

**Cause.** A spreadsheet writes a gap in the same way.

**Fix.** The load stops at such a line if the table could take it: it has a home, and every column of the file may be NULL. The script also has more
forms of `load_puts_one_key_at_two_sites`.

**Cost.** A gap in such a file must be removed. A blank line in a file of one column is still skipped, with the remark.

**Test.** `tests/defects/tools/load_misses_twins_and_empty_rows.py`.
