# The mark on wide rows made older folders' tables unreadable

**How it showed.** A folder of `2ac84a1` started under a build with `e6dd8cb1`, and then a query of one of its tables got `XX001`, "a catalog entry cannot be read".

**Cause.** A table's entry is an array of numbered fields, with NULL for each number that is not in use. `has_wide_rows` took number 21, which such entries have as NULL. Its default serves only where the array ends before it.

**Fix.** It has number 32, after the last (`crates/sql/src/catalog/table.rs`). The other fields that were added since `2ac84a1` all come last in their records.

**Test.** `an_entry_from_before_the_mark_on_wide_rows_is_read`, in that file.

**Cost.** None. No release has written number 21.
