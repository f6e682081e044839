# A domain's new constraint left dead entries in an index that casts to it

**Found by.** Reading, in an independent test of SQL; then seen on a node.

**How it showed.** A query by the index gave a row that did not match, and a unique index refused a value that no row had.

**Cause.** An entry is computed again to be deleted. For a row that fails the new constraint that gives an error, and the entry stayed.

**Fix.** `ADD CHECK` and `SET NOT NULL` get `0A000` while an index casts to the domain, or calls a function that uses it.

**Siblings.** A domain over that domain, an array of it, and a function's variable.

**Cost.** PostgreSQL takes such a change, and its index stays right. Drop the index first. A function that only takes the domain as an argument counts too.

**Test.** `tests/defects/sql/domain_constraint_spoils_index_that_casts.py`.
