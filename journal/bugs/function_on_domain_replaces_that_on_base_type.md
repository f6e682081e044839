# DDL on `f(teu)` acted on `f(int)`

**Found by** an independent test of domains and functions.

**How it showed.** `CREATE OR REPLACE`, `DROP` and `GRANT` for a function on a domain changed the one on its base type.

**Cause.** A signature was matched by its base types alone.

**Fix.** The domains must match too. A second function that differs only in those gets `0A000`, since a call could not choose between them.

**Siblings.** The other way round, and `COMMENT` and `ALTER FUNCTION`. `regprocedure` and the dump now name the domain. A restore still takes the base types of an older backup.

**Cost.** A function on a domain can no longer be named by its base type, as in PostgreSQL.

**Test.** `tests/defects/sql/function_on_domain_replaces_that_on_base_type.py` fails without the fix. `tests/sql/functions_on_domains.slt` has the siblings.
