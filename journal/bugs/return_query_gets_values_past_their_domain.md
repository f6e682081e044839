# `RETURN QUERY` let values past their domain

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A column of `CHECK (VALUE > 0)` was given -1.

**Cause.** It compared base types only. The function's columns still had the domain, so the INSERT left its check out.

**Fix.** Each value is fitted and checked as one that is assigned, unless its column has that domain already.

**Cost.** A query of base types whose values fit still passes, where PostgreSQL gives `42804`.

**Test.** `tests/defects/sql/return_query_gets_values_past_their_domain.py`.
