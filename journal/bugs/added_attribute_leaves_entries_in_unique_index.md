# ADD ATTRIBUTE left entries in a unique index

**Found by** an independent test of types.

**How it showed.** An empty table answered `23505` under an index `WHERE spot IS NOT NULL`.

**Cause.** A row with a NULL field fails that test, so the new attribute took every old row out of the predicate, but not out of the index.

**Fix.** The change is refused while an index has that test on the type (`ddl/indexed_types.rs`).

**Siblings.** [Functions of an index](renamed_label_brings_deleted_rows_back.md).

**Cost.** Such an index must be dropped for the change.

**Test.** `tests/defects/sql/added_attribute_leaves_entries_in_unique_index.py`, and `tests/sql/tidemark/changed_types.slt`.
