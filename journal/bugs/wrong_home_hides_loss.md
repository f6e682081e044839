# A wrong home in the file hid the loss of a table

**How it showed.** `[home_copies]` named another site than a table's home. `apply` dropped the table's report copies, and retiring the lost home then lost the table without a word.

**Cause.** Neither `apply` nor `retire` looked at the table's own home.

**Fix.** `GET /plan` gives each table's home. `apply` refuses a line that names another, and `retire` lists losses by the table's own.

**Test.** `a_file_that_misplaces_a_table_is_refused` in `crates/tidemark/tests/sessions/placed_tables.rs`, and `tests/defects/placement/wrong_home_hides_loss.py`.

**Cost.** Such a file is refused.
