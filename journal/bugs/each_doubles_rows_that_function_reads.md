# Each doubled the rows that a function reads

**Found by** an independent test of the clients.

**How it showed.** `tidemark each "INSERT ... SELECT"` with a default owner stores each source row at every site, if the rows come through a function.

**Cause.** The check went by the tables that the statement names.

**Fix.** [The check of the plan](each_calls_function_for_other_sites_rows.md) refuses it.

**Cost.** None beyond that of the check.

**Test.** `tests/defects/tools/each_doubles_rows_that_function_reads.py`.
