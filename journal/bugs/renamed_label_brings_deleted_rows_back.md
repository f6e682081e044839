# A renamed label brought deleted rows back

**Found by** an independent test of types.

**How it showed.** After `RENAME VALUE`, an index on a wrapper of `enum::text` kept the entries of deleted rows, and queries returned them.

**Cause.** An entry is computed again in order to be deleted, and `Watch` does not look into a function's body.

**Fix.** A change to a type is refused while a function of an index could see it (`ddl/indexed_types.rs`). That also guards the indexes that exist.

**Siblings.** Renamed and added attributes, and the same for the columns of a table whose whole row is indexed. A rename of the type itself made every write fail. A new label or a domain's new constraint, for a function that lists labels or catches errors.

**Cost.** Such an index must be dropped for the change, even if its function would have given the same. Entries that an earlier rename has left stay until the index is made again.

**Test.** `tests/defects/sql/renamed_label_brings_deleted_rows_back.py`, and `tests/sql/tidemark/changed_types.slt`.
