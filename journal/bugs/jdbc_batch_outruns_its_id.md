# A long JDBC batch outruns its request id

**Open.** **Found by** an independent test of the clients.

**How it shows.** Under autocommit, a batch of a SET and 1,000 inserts, sent twice, stores 1,746 rows.

**Cause.** The driver sends a Sync after about 255 statements, and waits for the answers. That ends the transaction, as it does in PostgreSQL.

**Why it has no fix.** The bytes and the waits are those of a client that sends one request with an id and then others with none, which must run. Only the client knows that they belong together. In a block, a Sync ends nothing.

**Test.** `tests/defects/sessions/jdbc_batch_outruns_its_id.py`, which is expected to fail.
