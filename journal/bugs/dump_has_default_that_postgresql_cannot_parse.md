# A dump had a default that PostgreSQL could not parse

**Found by** an independent test of the clients.

**How it showed.** After `SET DEFAULT now() AT TIME ZONE 'utc'`, the file of `pg_dump` was a syntax error.

**Cause.** A default is shown as it was written, but `CREATE TABLE` needs brackets around some that `ALTER TABLE` takes without.

**Fix.** `pg_dump` is shown those in brackets, by the function that does so for backups.

**Cost.** A session with an empty search path parses each default once more when it reads the catalog.

**Test.** `tests/defects/tools/dump_has_default_that_postgresql_cannot_parse.py`.
