# The query of a `CREATE TABLE AS` could not see the block's variables

**Found by.** An independent test of PL/pgSQL.

**How it showed.** It got `42703`, or silently took a column of that name.

**Cause.** All DDL in a block is run as an executed text.

**Fix.** That statement sees all the variables, [as an EXECUTE sees transition tables](execute_in_trigger_misses_transition_table.md).

**Cost.** None.

**Test.** `tests/defects/sql/create_table_as_in_block_sees_no_variables.py`, and `tests/sql/executed.slt`, which runs on PostgreSQL too.
