# `apply` reported copies that were not so

**How it showed.** `apply` succeeded, but filled a table that had been renamed away, or dropped a home table's report copies without saying so.

**Cause.** Copies go by a table's layout. `apply` checked only the names that were new to the file, and never a table's home.

**Fix.** Every table is checked against the new placement, before the change and after it (`commands/apply/tables.rs`). A name that the file no longer lists may take the layout of the table that has that name now, which gives a way out after a rename or a change of home. See also [renamed_table_lacks_its_copies](renamed_table_lacks_its_copies.md).

**Test.** `a_file_that_misplaces_a_table_is_refused` and `a_table_takes_a_listed_name_only_with_its_copies` in `crates/tidemark/tests/sessions/placed_tables.rs`.

**Cost.** A `[home_copies]` line that was there before its table cannot be removed, only emptied. While any table disagrees with the file, every `apply` of that file is refused.
