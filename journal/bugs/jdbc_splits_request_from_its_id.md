# JDBC's simple mode ran a write behind its refused id

**Found by** an independent test of the clients.

**How it showed.** `SELECT tidemark.request_id(?); INSERT ...` gave `25P01` twice, and stored two rows.

**Cause.** The driver sends each statement as a Query of its own, without waiting. The session refused the first and forgot that.

**Fix.** The session holds the refusal back until more input comes, or for a second. What comes by then was sent unaware, so its queries are refused too unless they have an id. That goes on until the client is silent for a second, [within bounds](refused_id_stops_shared_connection_for_good.md).

**A wrong guess.** The first fix looked only at input that had arrived. But the driver flushes each Query, and one write of two got through.

**Rejected.** Refusing until the next id comes would hit a pooler's other clients. Ending the connection would break programs that go on after `25P01`.

**Cost.** A client that pipelines unrelated queries behind a lone SET has those refused too. The refusal takes a second. A longer stall between two of the queries still lets the later one run, as in [the open case](jdbc_batch_outruns_its_id.md).

**Test.** `tests/defects/sessions/jdbc_splits_request_from_its_id.py`.

**Since then** [a lone id ends the connection](../cut-requests.md), and nothing is held back.
