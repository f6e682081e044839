# Look-ups before a newer table

**The problem.** Airflow's first migration asks in an open block whether its tables exist, has another connection make them, and then uses them in the same block. The snapshot must move to find the
table, the look-up's answer changes, and the block got a `40001` that Airflow does not retry. PostgreSQL takes no predicate locks on its catalogs, so it commits even under `SERIALIZABLE`.

| option | why not |
| --- | --- |
| No answer from the catalogs need ever hold | A block could act on a schema that is gone by its commit, and nothing would tell. |
| **Keep the `40001`** | Chosen. It is right, although Airflow cannot make its first migration. |
| When the snapshot moves for a missing name, and the block has only looked things up, those look-ups become a transaction of their own | Built in `2d8c03c3`, and taken out. |

With that exception, Airflow's script passed at one site. Both halves had their places in the serial order, and the first had no effect.

**Why it went.** The first promise is that *every* transaction is serializable, by default. A block could find that a table is missing, write a row because of that, use the table, and commit.
PostgreSQL allows that, but our manual never has. And within half an hour, a test found [rows that passed for a look-up](bugs/feed_read_passes_for_lookup.md), and so escaped the check too.

**What would let Airflow run:** the same code behind a session's setting, which its connection string could carry, as for [counters](counters.md).
