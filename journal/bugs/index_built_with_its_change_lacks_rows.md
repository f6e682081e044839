# An index that was built in its own transaction lacked rows

**How it showed.** `CREATE INDEX` and `tidemark.build_index` were sent as one transaction, beside a client that inserted. The index then found 36 of 44 rows.

**Cause.** The transaction marked the index built, and its site went on writing under the older schema until the change was decided.

**Fix.** [The fence on the catalog](../fencing-the-schema.md). Every write is now before the change, where the building finds it, or has the index.

**Test.** `tests/defects/schema/index_built_with_its_change_lacks_rows.py`, which says DEFECT at a4fe59d.

The script also covers a suspicion that was no defect. In an index on the owner alone, of a table with no other key, an entry's key is a prefix of the
progress key. The store escapes and terminates keys, so it keeps the two apart. A fence on the entry merely covers the progress too.
