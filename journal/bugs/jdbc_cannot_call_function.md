# JDBC could not call a function

**Found by** an independent test of the clients.

**How it showed.** `prepareCall("{? = call book(?)}")` got `42883`, and a variadic function was given a NULL too many.

**Cause.** JDBC sends each OUT parameter as one of type `void`. PostgreSQL leaves those out of a call.

**Fix.** So does the compiler, in `FROM` and in expressions.

**Cost.** None.

**Test.** `tests/defects/sql/jdbc_cannot_call_function.py`.
