# A pooler gave a request id to another client

**How it showed.** Behind PgBouncer in transaction mode, one sale and its retry sold two slots.

**Cause.** An id that was SET alone waited on the connection, and another client's query took it. So could the id that a session keeps for a driver's second try at an outdated statement.

**Fix.** No id outlasts its transaction, unless `tidemark.direct_connection` is on. See [an id travels with its transaction](../ids-with-their-transactions.md).

**Test.** `crates/tidemark/tests/sessions/poolers.rs`.

**Cost.** A program that sends the SET alone gets `25P01` until it is changed or has the setting.
