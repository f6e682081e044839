# Orders that turn

**The problem.** A job queue asks for `ORDER BY priority DESC, id LIMIT 1`, and has an index for just that. Entries are kept rising whatever the index declares, so the scan gave only the first
key's order, and all jobs of the top priority had to be read and sorted. Usually that is every job. procrastinate ran 18 a second, and each fetch was long enough to leave the leader's thread and lose to the next.

| option | why not |
| --- | --- |
| Keep `DESC` columns inverted | A new encoding of keys, with bounds, NULLs and stored indexes to convert. It helps only indexes that declare it. |
| Seek each value of the first key, and read its entries from the other end | Two seeks for each row where there are no ties, as under `created_at DESC, id`. |
| **Read a page in the first direction, and turn each whole group round. Read a group that fills the page from its other end** | Chosen. |

That took it to 560 jobs a second. It is used only under a limit, for one turn, and where no condition seeks by a column after the turn, since a group must lie in one range.
