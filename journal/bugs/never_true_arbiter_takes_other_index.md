# An `ON CONFLICT` that is never true names every partial index

**Found by** `random_indexes` under `SEED=413 TABLES=300`. [The long runs](../new-features-at-random.md) have the statements.

**How it showed.** A row was skipped where PostgreSQL gives `23505`.

**Cause.** Arbiters are chosen by the same proof as a query's indexes, and there a condition that is never true implies anything. That is sound, and every index stays unique.
But PostgreSQL proves less, and what it cannot prove is an error.

**Fix.** For an arbiter, a condition that is never true names only an index whose own predicate never is.

**Siblings.** `false`, and such a term under `AND` or in every arm of an `OR`.

**Left.** The prover is still not PostgreSQL's, so there may be a true implication that only one of them finds. None is known.

**Cost.** Such a statement now gets `42P10` or `23505`, as in PostgreSQL.

**Test.** `tests/defects/sql/never_true_arbiter_takes_other_index.py`.
