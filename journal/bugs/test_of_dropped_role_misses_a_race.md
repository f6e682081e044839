# A test of a dropped role missed a race

**Found by** a full run of the tests on a busy machine.

**How it showed.** `a_change_to_a_role_reaches_its_open_connections` got `57014` for a dropped role's next statement, and expected `42501` or a closed connection.

**Cause**, by reading. The test was wrong. A node ends such connections in the background, and that stops a statement which is running, as docs/roles.md says.

**Fix.** The test accepts `57014`, and then demands that the statement after it is refused, or finds the connection closed.

**Cost.** None.
