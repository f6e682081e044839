# A foreign key between two types admitted orphans

**How it showed.** A `text` child under a `character(5)` parent was accepted with no parent, and outlived the one that it had.

**Cause.** Children were found by whatever `=` the two types resolve to, which is not the key's own.

**Fix.** The child's column is cast to the parent's type in every check, action and validation, unless both are integers or both
are text.

**Test.** `tests/sql/foreign_keys.slt`.

**Cost.** For such a pair, finding the children cannot use an index on the child's column.
