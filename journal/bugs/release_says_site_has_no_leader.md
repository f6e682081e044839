# `check --release` let go of a table whose index still differed

**How it showed.** The same table was reported as released and as differing. If both had been kept at one position, `check` waited 15 s
and said that the site had no leader.

**Cause.** A table and its indexes are kept separately, but reported under one name. `check` waits for a released name to leave the status.

**Fix.** They are released together, once all agree (`release_copies_that_agree`).

**Test.** `a_table_is_not_released_while_one_of_its_indexes_differs`.

**Cost.** The table's old rows are kept until its indexes agree too.
