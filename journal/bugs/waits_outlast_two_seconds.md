# Three kinds of statement wait for other sites for longer than 2 s

**Open.** It costs only time: no answer is wrong, and no other statement is held up by the wait itself.

**How it shows.** Beside a site that sends 380 ms late, with no `statement_timeout`: a write of 60 MB took 5.5 s, a unique index 4.5 s, and the
last of 30 `CREATE TABLE`s that were sent at once 17.4 s. All of them succeeded. The promise is that waits for other nodes end after 2 s in all.

**Cause.** Each needs more than 2 s of round trips there, and is allowed them for as long as it makes progress.

- A stream has at most 8 MB unconfirmed, so 60 MB take eight round trips to an eager peer.
- A unique index is two changes of the schema, with every site's verdict between them.
- Changes of the schema are decided one at a time, and each needs the slow site.

**What was tried.** The same script with `statement_timeout = 2000`, which is the promised bound. The large write and the index were refused (`57014`), and only 4 of
the 30 tables were made. So the bound would not make these statements quicker: it would make them impossible at that distance, for every tool that sets no timeout.
We kept the progress. A client that needs the bound sets `statement_timeout`.

That run also showed an index that overran its `statement_timeout`, which [is fixed](unique_index_overruns_timeout.md).

**Test.** `tests/defects/reads/waits_outlast_two_seconds.py`, which is expected to fail.
