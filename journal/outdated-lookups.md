# Look-ups before a newer table

**The problem.** Airflow's first migration asks in an open block whether its tables exist, has another connection make them, and then uses them in the same block. The snapshot must move to find the
table, the look-up's answer changes, and the block got a `40001` that Airflow does not retry. PostgreSQL takes no predicate locks on its catalogs, so it commits even under `SERIALIZABLE`.

| option | why not |
| --- | --- |
| No answer from the catalogs need ever hold | A block could act on a schema that is gone by its commit, and nothing would tell. |
| Keep the `40001` | It is right, but the application cannot start. |
| **When the snapshot moves for a missing name, and the block has only looked things up, those look-ups become a transaction of their own** | Chosen. |

Both halves keep their places in the serial order, and the first has no effect. A block that has read or written any row gets `40001` as before.
