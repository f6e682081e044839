# `pg_dump` wrote objects before what they name

**Found by** an independent test of the tools.

**How it showed.** PostgreSQL could not load a dump in which a view, a default or a function came before a sequence, table or function that it names.

**Cause.** `pg_depend` knew strings only in a default with `nextval`, and calls only of functions that return a table's rows.

**Fix.** One function gives the dependencies of every stored text: views, defaults, checks and the defaults of arguments.

**Cost.** It goes by words, so a call depends on every function of that name.

**Test.** `tests/defects/tools/pg_dump_writes_objects_before_what_they_name.py`.
