# A read of a feed passed for a look-up

**How it showed.** A block counted a table's changes in a query that also named `pg_database`. It then wrote a table that was newer than its snapshot, counted again, got another number, and committed.

**Cause.** A query was a look-up if it read a system table and needed no privilege. A feed's privilege is checked only as it runs. A block's first look-ups were not run again once it had moved to a newer schema.

**Fix.** A query that reads a feed, `currval` or `lastval` is no look-up. The exception itself was then [taken out](../outdated-lookups.md).

**Test.** `feed_read_passes_for_lookup`.
