# A long JDBC batch outruns its request id

**Found by** an independent test of the clients.

**How it shows.** Under autocommit, a batch of a SET and 1,000 inserts, sent twice, stores 1,746 rows.

**Cause.** The driver sends a Sync after about 255 statements, and waits for the answers. That ends the transaction, as it does in PostgreSQL.

**Fix.** The first part is refused before it commits, and the driver then sends no more. It was long thought to have none, since the rest cannot be told from other requests. [The options](../cut-requests.md).

**Tests.** `tests/defects/sessions/jdbc_batch_outruns_its_id.py`, at a node and behind PgBouncer, and `only_a_pipeline_that_jdbc_may_have_cut_is_refused`.
