# JDBC's simple mode ran a write behind its refused id

**Found by** an independent test of the clients.

**How it showed.** `SELECT tidemark.request_id(?); INSERT ...` gave `25P01` twice, and stored two rows.

**Cause.** The driver sends each statement as a Query of its own, in one write. The session refused the first and forgot that.

**Fix.** If more input is there before the refusal is sent, its client cannot have heard. Queries with no id are then refused too, until the session answers with nothing unread.

**Rejected.** Refusing until the next id comes would hit a pooler's other clients. Ending the connection would break programs that go on after `25P01`.

**Cost.** A client that pipelines unrelated queries behind a lone SET has those refused too. Input that the network holds up exactly at the end of a message is not seen, which leaves [the open case](jdbc_batch_outruns_its_id.md).

**Test.** `tests/defects/sessions/jdbc_splits_request_from_its_id.py`.
