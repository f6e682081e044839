# A pool's test of the connection took the request id

**How it showed.** A client set its id, a pool sent `SELECT 1`, and the write ran without the id. The repeat then wrote again (P73).

**Cause.** The id went with the next query, unless that only read the system catalogs.

**Fix.** A SELECT of one constant leaves the id where it is, if it is sent apart from the SET, and in another transaction. That covers the block that a driver without auto-commit opens for it, which the first fix did not.

**Test.** `a_pools_test_of_the_connection_leaves_the_id_for_the_write` in `crates/tidemark/tests/sessions/request_ids.rs`, and `tests/defects/sessions/pools_ping_takes_request_id.py`.

**Cost.** A client that means to name such a SELECT must send it together with the SET. A pool that hands out another connection, or tests it by reading a table, still
parts the id from its write. So the advice stays: send the two together, or keep the connection.

**Since then** [no id waits between transactions](../cut-requests.md), so that rule and its tests are gone.
