# A subscriber's first copy and pg_dump were ended after 30 s, for ever

**Found by** an independent test of large tables.

**How it showed.** Both got `57014` at each try, from about 40 million of freight's rows on. With a longer timeout, the whole answer had to fit on the node's disk.

**Cause.** `COPY TO` was computed to its end before its first row was sent, in one run, which has 30 s unless the client asks for more. Neither client can.

**Fix.** From 8 MiB or half a second on it is [streamed](../work-that-grows-with-the-data.md#reading), as a cursor is. The 30 s apply to each block.

**Siblings.** A stream was refused if any copy that the query had yet to reach was behind, which under load one always is. A plain scan now moves back to where all are complete, so a large cursor over several owners streams too.
One row of several megabytes, or 32 other waiting streams, made the rest be computed whole. Each block then has a run of its own.

**Cost.** An error can come after some rows, as in PostgreSQL. `statement_timeout` now covers the sending too. The first 8 MiB are held in memory.

**Left.** A `COPY (query)` that sorts or groups, one that other statements follow in the same request, and a plain SELECT are still one run.

**Test.** `tests/defects/limits/first_copy_of_large_table_never_ends.py`, which now ends once it sees that the first row comes at once, and three tests of `COPY` in `crates/tidemark/tests/sessions/streams.rs`.
