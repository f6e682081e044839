# One part of `each` read another's writes in the feed

**Found by** an independent test of the clients.

**How it showed.** One uncorrelated subquery on `tidemark.changes` gave 0 at one site and 1 at the other.

**Cause.** The check knew only of tables and functions.

**Fix.** A statement of several parts may read no feed, in a function either.

**Cost.** The feed of another table is refused too, since a table's name may be computed.

**Test.** `tests/defects/tools/each_reads_feed_of_written_table.py`.
