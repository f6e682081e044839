# Unlisting a table deleted a group's own rows

**How it showed.** A name had once been a home table's. The table was made again with an owner column, and its `[copies]` were later taken out of the file. A group's rows vanished at its own members.

**Cause.** The name kept a layout from the range of home tables. Unnamed, such a layout is placed like `HOME`, which no site held for a group, so the rows were purged everywhere.

**Fix.** A group's members now hold the `HOME` layout too (`Placement::with_lineage`), so no naming or unnaming takes rows from their writers. `apply` also compares every table with the file (`commands/apply/tables.rs`). It refuses a home table under `[copies]`, and refuses to unlist a table that would then be placed as the other kind.

**Test.** `a_groups_rows_stay_with_it_in_a_table_whose_name_was_a_home_tables` in `crates/tidemark/tests/sessions/placed_tables.rs`. `tests/defects/placement/dropping_copies_deletes_groups_rows.py` now ends at the first refusal, so this test reaches the same state by way of `[home_copies]`.

**Cost.** Such a table stays in the file, as a section with no lines.
