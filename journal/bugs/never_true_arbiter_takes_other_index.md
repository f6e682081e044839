# An `ON CONFLICT` that is never true names every partial index (open)

**Found by** `random_indexes` under `SEED=413 TABLES=300`. [The long runs](../new-features-at-random.md) have the statements.

**How it showed.** A row was skipped where PostgreSQL gives `23505`.

**Cause.** Arbiters are chosen by the same proof as a query's indexes, and there a condition that is never true implies anything. That is sound, and every index stays unique.
But PostgreSQL proves less, and what it cannot prove is an error.

**Why it is open.** The whole kind needs a second, weaker prover that follows PostgreSQL's rules. Refusing only `NULL` would hide the one case that the test can see.

**Test.** `tests/defects/sql/never_true_arbiter_takes_other_index.py`, which is expected to fail.
