# `load` ignored the header

**How it showed.** A file with its columns in another order loaded with the values swapped. With `--header` and no header, the first row was lost. Both exited with 0.

**Cause.** `--header` only skipped a line, and the fields went to the columns by position.

**Fix.** The header's names become COPY's list of columns (`commands/load/layout.rs`). A first line that has an owner or a number, and no name, is refused as a header. See [reading files](../reading-files.md).

**Test.** `the_header_says_which_column_a_field_is_for` in `commands/load/source/tests.rs`, and `a_spreadsheets_file_is_loaded_by_its_header` in `crates/tidemark/tests/load.rs`.

**Cost.** A header in other words than the table's needs a list of columns. A load begins with two more queries.
