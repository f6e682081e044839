# `load` took doubtful lines for rows of a table of text

**Found by** an independent test of the tools.

**How it showed.** It stored `sep=;`, a header with under half of the columns' names, and whole lines `code;note` in a table of one column. Ditto
marks swallowed a row if one key was `20` and the next `40HC`.

**Cause.** A home table of text takes any line, so only guesses stood in the way, and each had a gap.

**Fix.** Each of these stops the load by its line.

**Cost.** A first row of text that has a column's name needs `--no-header`. A header with none of the names is still a row without `--header`.

**Test.** `a_table_of_text_takes_no_doubtful_line_for_a_row` in `crates/tidemark/src/commands/load/source/tests.rs`.
