# Under JDBC's autocommit, a statement before the one with the id runs again (open)

**Found by** an independent test of the fixes to request ids.

**How it shows.** In the simple mode, `INSERT ...; INSERT ... /* with the id */` is sent twice, and the first row is there twice.

**Cause.** The driver sends each statement as a Query of its own, and so [commits the first](../cut-requests.md#what-a-node-cannot-tell) before any byte of the id has left it.

**Why no node can fix it.** Take two programs. One sends that request. The other sends only its first statement, under autocommit, and waits for the answer. Until the second Query arrives, a node has had the same bytes from both,
and the driver may be paused there for any time. The second program must get its commit, so the first gets it too. A repeat begins with the same bytes again, which are also those of a program that inserts twice.

| what was weighed | why not |
| --- | --- |
| Refuse the statement with the id | The first has committed. Each try would add its row and get an error. |
| Hold each such commit until the client has been quiet | It slows every single write of that driver, and any pause defeats it. |
| Refuse JDBC's writes that have no id and no BEGIN | It breaks nearly every JDBC program. |

**Test.** `tests/defects/sessions/jdbc_runs_statement_before_its_id.py`, which is expected to fail.
