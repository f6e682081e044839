# An error's `TABLE_NAME` had the schema in it

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A handler that goes by it took the wrong branch outside `public`, and drivers saw the same.

**Cause.** The catalog's name for the table was passed on as it is.

**Fix.** `with_table` takes the schema and the name apart, and the schema has its own field, as in PostgreSQL.

**Cost.** None.

**Test.** `tests/defects/sql/error_gives_schema_in_table_name.py`.
