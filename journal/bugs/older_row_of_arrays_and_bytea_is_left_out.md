# An earlier release's row of arrays and `bytea` was too long to restore

**How it showed.** A backup had a row with 50 MB of `bytea` and 3,600,000 small elements of `bigint[]`. `restore` brought back all the rest, named the row's line, and failed (P115).
No client can write such a row [now](row_of_arrays_cannot_be_restored.md).

**Cause.** `bytea` doubles as text, and a small element takes up to twelve times as much in binary. A COPY has one format for all its columns, and a transaction may be sent 80 MiB.

**Fix.** A row that is over 72 MiB in both formats is sent in binary with its arrays *packed*: their elements are encoded as the store encodes them (`wire::write_packed_array`).
The row is then about as long as it was in the store, whatever its types. Only an administrator's COPY under `tidemark.restoring` takes a packed array. It converts each element through the column's own binary format,
so no value of another type can get in, and it reserves memory for one element in each byte. `retire --backup` loads rows in the same way, and `backup` measures them so.

Raising the limit was tried earlier, and only met the next one. A format for each column would not do either: an array of long numbers, or of `bytea`, can be much larger in both formats than in the store.

**Test.** `tests/defects/backups/older_row_of_arrays_and_bytea_is_left_out.py`, and `only_a_restore_may_pack_an_array_…` in `executor/src/copy_reader.rs`.
Run once each: rows of 8 and of 10.4 million elements, of 7.2 million long numbers, of large `bytea[]`, and with arrays of 22 types came back by `restore`, and one by `retire --backup`.
A second backup had the same bytes, and no node took over 513 MiB in the restore.

**Cost.** A form of array in binary COPY that PostgreSQL does not have, which a node of an earlier build refuses. The backup's format is unchanged. A restore's binary COPY of arrays reserves about twice as much memory, within the same 256 MiB.
