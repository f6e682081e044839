# A writer could take every connection

**How it showed.** This was suspected from reading: a role that may write could fill a node's connections, so that nobody could log in to
drop it.

**Cause.** Connections were kept from readers only.

**Fix.** The last eight are only for the first administrator.

**Test.** `neither_readers_nor_writers_can_take_all_the_connections` in `crates/tidemark/tests/roles.rs`.

**Cost.** Other roles get eight connections fewer at each node.
