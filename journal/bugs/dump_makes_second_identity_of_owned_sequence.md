# `pg_dump` made a column an identity twice

**Found by** an independent test of clients.

**How it showed.** After a `serial` had become an identity, the dump did not load. Without `ON_ERROR_STOP` the column got the old counter, and gave ids again.

**Cause.** Three system tables took every sequence that an identity column owns for that identity's.

**Fix.** They and `ALTER SEQUENCE` share `is_of_identity`, which goes by the default.

**Cost.** Reading the system catalogs compiles each identity's default.

**Test.** `tests/defects/tools/dump_makes_second_identity_of_owned_sequence.py`, which fails without the fix.
