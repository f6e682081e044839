# In JDBC's simple mode, a repeat ran the rest of its request again

**Found by** a review of the known issues.

**How it showed.** On a connection that had been used before, the second statement came a moment after the first had been answered from its record.

**Cause.** Only a connection's first call with an id waited for a statement behind it, since every single call would otherwise be slowed.

**Fix.** A call whose id its node knows to be used waits too. Only behind a repeat can anything run twice.

**Siblings.** A statement that comes [before the id](../cut-requests.md#what-a-node-cannot-tell) cannot be told from a request of its own. `jdbc_runs_statement_before_its_id` shows that, and stays open.

**Cost.** In that mode, a call makes one more read, and a repeat takes 250 ms longer. A longer stall still lets the rest run.

**Test.** The script of this name.
