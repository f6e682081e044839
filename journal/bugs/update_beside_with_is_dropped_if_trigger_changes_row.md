# A booking in a writing WITH committed without its debit

**Found by.** An independent test of triggers.

**How it showed.** The INSERT's trigger touched the account, and the UPDATE in the WITH then skipped that row with no error.

**Cause.** A part of a statement skips a row that another part has written. The snapshot knew only that a key had been written, and not by whom.

**Fix.** It also notes the rows that a function, a trigger or a cascade got to first. Those give `27000`, as in PostgreSQL.

**Siblings.** DELETE, `UPDATE ... FROM` and a function in the main query go the same way.

**Cost.** 32 bytes for each row that a function changes under a statement that keeps a snapshot.

**Test.** `tests/defects/sql/update_beside_with_is_dropped_if_trigger_changes_row.py`, and the end of `tests/sql/with.slt`, which runs on PostgreSQL too.
