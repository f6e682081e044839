# A field of a temporary table's whole row is refused after a subquery or a function (open)

**Found by.** An independent test of the fixes to temporary tables and PL/pgSQL.

**How it showed.** `(lag(t) OVER w).rate` gets `0A000`. It worked at d35c3701.

**Cause.** [Such a row is now a `record`](temporary_tables_fill_memory_for_good.md), since a type is kept for the life of the process and any writer could fill a node with them. A `record` has no fields once it has passed through an expression.

**Fix.** None yet. Types would have to be counted and freed. The older bug was worse, so that fix stays.

**Cost.** A refusal with no effect. Name the field first, as in `lag(t.rate)`.

**Test.** `tests/defects/sql/field_of_temporary_tables_row_is_refused.py`.
