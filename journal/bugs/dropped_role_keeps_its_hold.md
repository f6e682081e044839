# A dropped role kept its locks and its memory

**How it showed.** After DROP ROLE, an idle connection kept its advisory lock for ever, could fill the writers' memory, and could describe
later tables.

**Cause.** The node only cancelled the role's running statements. Describing a statement never looked at the role.

**Fix.** The node closes the connections with `42501`, also those that are stuck sending, and looks again when a login ends after the drop.
Describe reads the role at the newest position. A first try read it where the statement would run, which broke statements on a stalled copy
that is older than the role.

**Test.** `a_dropped_role_loses_its_connections_and_their_locks` in `crates/tidemark/tests/sessions/privileges.rs`. Two tests in `roles.rs`
expected an error on the open connection, and now take its end too.

**Cost.** Preparing a statement reads the role once more. Not measured.
