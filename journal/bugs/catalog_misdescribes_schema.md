# The catalogs described another schema than was made

**How it showed.** Migration tools rebuilt every DESC index at each run, and a definer function looked like a plain one.

**Cause.** An index's order and operator class were thrown away, and several columns of the catalogs were constants.

**Fix.** Indexes keep, show and dump what was declared. `pg_get_functiondef`, `proconfig` and `security_type` show definers and
their settings. `pg_rewrite` and `pg_depend` list views and foreign keys. A CHECK's columns come from the compiler, and `DEFAULT
NULL` is no default.

**Test.** The end of `tests/sql/catalog_of_relations.slt`.

**Cost.** A new field in an index's catalog entry. `pg_depend` finds a view's columns by their names, and may list too many.
