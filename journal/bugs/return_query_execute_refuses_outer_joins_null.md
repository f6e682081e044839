# `RETURN QUERY EXECUTE` refused an outer join's NULL in a NOT NULL domain

**Found by.** An independent test of the fixes to temporary tables and PL/pgSQL.

**How it showed.** It got `23502`. [Our fix](return_query_gets_values_past_their_domain.md) had caused this.

**Cause.** The executed form checked every value, whatever domain its column had.

**Fix.** A column that has the result's domain is not checked again, as in the written form.

**Cost.** None.

**Test.** `tests/defects/sql/return_query_execute_refuses_outer_joins_null.py`.
