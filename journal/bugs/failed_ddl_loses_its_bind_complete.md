# Failed DDL lost its BindComplete

**How it showed.** A second `CREATE TABLE` was answered as if its Bind had failed. No driver is known to be harmed.

**Cause.** [An error of compiling takes the BindComplete back](stale_statement_fails_after_bind.md), and any of class 42 counted as one. PostgreSQL looks at DDL's names only at Execute.

**Fix.** A call's gap in the replies notes that it is such a statement (`AnswerGap::is_utility`).

**Cost.** None.

**Test.** `tests/defects/sessions/failed_ddl_loses_its_bind_complete.py`. On `9dc97aed` all of its cases differ.
