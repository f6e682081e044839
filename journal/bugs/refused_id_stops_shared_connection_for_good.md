# One refused id stopped a shared connection for good

**Found by** an independent test of the clients. It came in with [the fix for JDBC's simple mode](jdbc_splits_request_from_its_id.md).

**How it showed.** Two tasks pipelined their queries on one connection. After one lone SET of an id, all their queries got `25P01` for as long as they went on.

**Cause.** The refusals lasted until the client was silent for a second. Each answer was held back until more came, and its release made the other task send.

**Fix.** Once a Sync has come, all pauses together get that second, which still covers all that arrived within a second of the refusal. Simple queries, as JDBC sends, get ten seconds of pauses.
A client that never pauses is refused for 300 queries or 2 s, whichever is longer (`session/src/session/refused_id.rs`).

**Rejected.** A plain deadline would let a stall of the server pass a write that had arrived in time. Holding back every answer until a silence would hang a connection on which new tasks keep arriving.

**Cost.** The end of a request runs without its id if JDBC's simple mode takes over ten seconds to send it.

**Test.** `tests/defects/sessions/refused_id_stops_shared_connection_for_good.py`.

**Since then** [a lone id ends the connection](../cut-requests.md), so those limits and that script are gone.
