# Valid SQL got errors that blamed the statement

**How it showed.** Five statements that PostgreSQL runs got errors such as `42P01` and `22012`.

**Cause.** Arguments were labelled with the function's schema. Two tables of one name could not be joined. A recursive view lost
its recursion. GROUP BY preferred an outer column to an output. A subquery computed outputs that nothing used.

**Fix.** Four now give PostgreSQL's answer, and CREATE RECURSIVE VIEW gets `0A000`. An unused output is left out only one level
down, and only if it calls no user's function and has no subquery.

**Test.** `tests/sql/names.slt`, `tests/sql/evaluation.slt` and `tests/sql/tidemark/stored_texts.slt`.

**Cost.** None known.
