# JDBC's cut is missed on a connection that has not described the statement

**How it showed.** The first part of a [cut request](../cut-requests.md) with wide rows committed, if it came with no Describe.

**Cause.** The width was noted only at a Describe. The driver describes a prepared statement once, and a pooler that keeps prepared statements in transaction mode may send that on another connection.

**Fix.** The width of each statement that runs is noted too.

**What is left.** Behind such a pooler, a wide statement that comes only after the cut may be unknown to the connection. The README names this.

**Test.** `tests/defects/sessions/jdbc_cut_is_missed_on_other_connection.py` sends the messages itself. It has not been shown through a real pooler.
