# `load` refused ordinary files for the wrong cause

**How it showed.** A blank line, a byte order mark, UTF-16, semicolons, tabs or a title each got "is not a site or a group".

**Cause.** `load` read only what COPY reads, and looked at nothing but the owner's field.

**Fix.** All of those now load. See [reading files](../reading-files.md).

**Test.** `encodings_line_ends_and_delimiters_change_no_row` in `commands/load/source/tests.rs`, and `a_row_that_the_site_refuses_is_named_by_its_line` in `crates/tidemark/tests/load.rs`.

**Cost.** A row in which every field is empty is skipped, even where the table could take it.
