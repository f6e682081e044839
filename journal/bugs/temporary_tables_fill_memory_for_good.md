# The row types of temporary tables filled a node's memory for good

**Found by** an independent test of memory and temporary tables.

**How it showed.** A writer that selected whole rows of new temporary tables took a gibibyte, after which no type could be defined at the node.

**Cause.** Each table's row type is kept for the life of the process.

**Fix.** The row of a temporary table has the type `record`, which is not kept.

**Siblings.** Only an administrator's DDL now adds to that store. It is still outside the budget, and is never emptied.

**Cost.** `pg_typeof` of such a row says `record`.

**Test.** `tests/defects/guards/temporary_tables_fill_memory_for_good.py` fails without the fix.
