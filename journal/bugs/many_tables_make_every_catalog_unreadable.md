# With thousands of tables no catalog could be read

**Found by** an independent test of limits.

**How it showed.** From about 180,000 columns in all, every query of `pg_catalog` got `54000`.

**Cause.** Each system table that a query named was charged 1,500 bytes for every column in the schema, whatever rows it had.

**Fix.** Rows are handed over as they are made. A statement keeps those of a table up to 32 MiB, and 96 MiB in all, and is charged what they take. A larger table is made anew at each scan, and takes no memory.

**Siblings.** See [the restore that this stopped](backup_of_many_columns_cannot_be_restored.md).

**Cost.** A loop that scans `pg_attribute` once for each outer row is slower from some tens of thousands of columns on. The schema itself still counts 128 bytes for each column, so the limit is now near two million. Each statement still reads the whole schema, so `pg_dump`, which sends many, is slow there: of one table it took 12 s beside 80,000 columns, and over 40 s beside 200,000, in a debug build on a busy machine.

**Test.** `tests/defects/limits/many_tables_make_every_catalog_unreadable.py`.
