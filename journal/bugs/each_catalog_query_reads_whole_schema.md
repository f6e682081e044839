# `pg_dump` took time in the square of the number of tables

**Found by.** An independent test of large schemas.

**How it showed.** 11 s for 200 tables with a serial key, 36 s for 400, and no end within 70 s for 1,500.

**Cause.** It sends two queries for each sequence. The one on `pg_sequence` made all the catalogs anew. The one for `last_value` compiled
every table's defaults. We saw only the first at 200 tables, where the second was a tenth of the time.

**Fix.** A node keeps what both have made, and a read uses it again while the catalog is the same, as are the role and its settings (`system/recent.rs`).
1,500 tables now take 8.5 s, in a debug build on a crowded machine.

**Siblings.** The queries for each view and function, and those of any tool that reads the catalogs.

**Cost.** Up to two sets of objects and rows, of about 16 MiB each by estimate, and one list of tables, are kept outside the memory budget.
A transaction that writes or has a temporary table gains nothing. Nor does a dump once the schema has changed after its snapshot.
Each query still scans `pg_sequence`.

**Test.** `tests/defects/sql/each_catalog_query_reads_whole_schema.py`.
