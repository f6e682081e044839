# EXECUTE in a trigger did not know the transition tables

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A generic history trigger got `42P01`, or silently read an ordinary table of that name.

**Cause.** Transition tables are variables of the function, and an executed text was compiled as a client's statement.

**Fix.** An EXECUTE says which variables its text can see. A text that may name one is compiled with those, and runs in a copy of the frame.

**Cost.** Such a text is compiled each time, as in PostgreSQL.

**Test.** `tests/defects/sql/execute_in_trigger_misses_transition_table.py`, and `tests/sql/executed.slt`, which runs on PostgreSQL too.
