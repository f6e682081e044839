# Look-ups before a newer table

**The problem.** Airflow's first migration asks in an open block whether its tables exist, has another connection make them, and then uses them in the same block. The snapshot must move to find the
table, the look-up's answer changes, and the block got a `40001` that Airflow does not retry. PostgreSQL takes no predicate locks on its catalogs, so it commits even under `SERIALIZABLE`.

| option | why not |
| --- | --- |
| No answer from the catalogs need ever hold | A block could act on a schema that is gone by its commit, and nothing would tell. |
| Move the block back, or answer the look-up late | It is told both that the table is missing and that it is there, before it writes. No serial order has both. |
| Go by the isolation level that it asks for | It asks for none. |
| **Keep the `40001`** | Chosen as the default. |
| When the snapshot moves for a missing name, and the block has only looked things up, those look-ups become a transaction of their own | Built in `2d8c03c3`, and taken out. It is back behind a setting. |

With that exception, Airflow's script passed at one site. Both halves had their places in the serial order, and the first had no effect.

**Why it went.** The first promise is that *every* transaction is serializable, by default. A block could find that a table is missing, write a row because of that, use the table, and commit.
PostgreSQL allows that, but our manual never has. And within half an hour, a test found [rows that passed for a look-up](bugs/feed_read_passes_for_lookup.md), and so escaped the check too.

**The setting.** `tidemark.lookups_may_lapse` is a session's, as [counters](counters.md) are, since it changes what a read promises. It must be on at every statement of the block.
The hint names it only where it would have helped. With it Airflow's script passes, also at a second port. Without it, it stops as before.

The first version counted a block's leading look-ups. A `ROLLBACK TO` can drop calls, and a later read of rows would then have had a look-up's number. Each call now has its own mark.
