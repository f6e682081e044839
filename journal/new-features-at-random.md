# The new features against PostgreSQL, at length

**The problem.** Indexes, types and triggers each had a random test, which CI runs for a few thousand statements. Nobody had run them long, or on the same table.

The longer runs alone found one difference in 130,000 statements. A new test with every feature on one table, `random_together.rs`, found five more in its first few hundred, and 273 written
cases found one that stored a wrong value. [All are fixed](bugs/triggers_differ_beside_generated_columns.md). So the length of a run was worth far less than the mixing of features.

After the fixes, with seeds that had not been used, all of these agreed with PostgreSQL 15.18. The queries that check the rows after each change are not counted.

| test in `crates/sql/tests/engine` | `SEED` | `TABLES` or `QUERIES` | statements |
| --- | --- | --- | --- |
| `random_together` | 311, 312 | 400 each | 80,000 |
| `random_indexes` | 313 | 300 | 36,000 |
| `random_triggers` | 314 | 350 | 42,000 |
| `random_types` | 315 | 300 | 45,000 |
| `random_plans`, with MERGE, ROLLUP and percentiles | 316 | 5,000 | 5,000 |

**A second run, with the seeds 411 to 416, did not all agree.** The 172,000 statements of the other tests did, and `random_indexes` stopped at this under `SEED=413 TABLES=300`, in short:

```sql
CREATE UNIQUE INDEX ON t (k) WHERE a <> 2;
CREATE UNIQUE INDEX ON t (k) WHERE a = NULL::int;
INSERT INTO t VALUES (2, 1, 1) ON CONFLICT (k) WHERE a > NULL::int DO NOTHING;  -- beside (1, 1, 1)
```

A condition that is never true implies both predicates here, so the row is skipped. PostgreSQL proves only the second, and gives `23505` from the first. **That is not fixed.**
Nor is its wider form: the test lets us prove an implication for which PostgreSQL gives `42P10`, and then checks only that PostgreSQL's indexes take our rows. The fix is to prove an arbiter by PostgreSQL's rules alone.

They run on the engine over rows in memory, and not on a node. Two errors of the classes `22` and `23` count as equal for a write, since a row that breaks several rules may be told of any.
No generator has a constant that fails, which [gets `0A000`](../docs/sql.md#rare-refusals) if no row reaches it. Temporary tables, materialized views and procedures are in none of them.

## Differences that the written cases found, and that stay

| here | in PostgreSQL |
| --- | --- |
| A block's handler catches a failed conversion of its `RETURN` value. | The conversion comes after the block. |
| A trigger may return a `ROW(...)` whose fields need a cast. | `42804` |
| The `AFTER STATEMENT` trigger of a write in `WITH` fires before the outer statement's `AFTER ROW` triggers. | After them. |
| `LIMIT 0` on a materialized view without data gives no rows. | `55000` |
| A domain over an enum can be compared with a literal, and `coalesce` of two values of a domain has the base type. | `42883`, and the domain. |

One was PostgreSQL's own: `WHERE a = 1 GROUP BY ROLLUP (a) ORDER BY a DESC` gives its NULL last.
