# `load` could not fill a home table

**How it showed.** Any table with an integer key got `"1" is not a site or a group`.

**Cause.** Every row went to the site that one of its fields named, and the first field by default.

**Fix.** `load` asks the cluster for the table's home or owner column.

**Test.** `the_rows_of_a_home_table_go_to_its_home` in `crates/tidemark/tests/load.rs`.

**Cost.** `tidemark.schema_state` has one more kind of record.
