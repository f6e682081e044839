# A renamed table lacked the copies of its name

**How it showed.** A table was renamed to a name that the cluster file lists. It got none of that name's copies, so queries left out other ports' rows.

**Cause.** A table's layout is in its rows' keys, and a rename cannot change it.

**Fix.** The rename gets `0A000`, unless the table has that name's layout already. The hint gives two ways: rename the old table and create the new one under the name, or unlist the name, rename, and list it again.

**Test.** `a_table_takes_a_listed_name_only_with_its_copies` in `crates/tidemark/tests/sessions/placed_tables.rs`.

**Cost.** A migration cannot swap a new table into a listed name in one step.
