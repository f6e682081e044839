# Requests that JDBC cuts

**The problem.** Under autocommit, pgjdbc ends a transaction by itself in the middle of a request. Only the first part has the id, so a repeat runs the rest twice.
It was thought to take a batch of over 250 statements, and to have no fix. Then [three statements did it](bugs/jdbc_cuts_short_request_once_prepared.md), from their sixth execution on.

| the driver cuts | why |
| --- | --- |
| before a described statement that returns a column of no fixed size | It fears a deadlock with a server that answers while it still sends. |
| before its estimate of the answers reaches 64,000 bytes, at 250 and a row for each statement | The same. |
| after each statement, under `preferQueryMode=simple` | Each is a Query of its own. |

In the first two it reads the answers at each cut, and stops at an error. In the third it reads only at the end.

| option | verdict |
| --- | --- |
| Tell that Sync from a last one, or hold the transaction open | The bytes are the same, and no COMMIT will come. |
| Pass the id on to later transactions | It swallows unrelated requests. |
| Refuse JDBC's id in a statement of its own, without BEGIN | It misses an id inside a working statement: once cut, that looks like the single call. |
| Also remember which texts have led others | The marks are lost behind a pooler, and a text that is also used alone is refused. |
| **Tell JDBC a fixed size for every column** | Chosen for the first. The driver then does not cut, wherever the id stands. It uses the size for nothing else, and a node sends no answer before the Sync anyway. |
| Refuse every pipeline with an id and over 100 statements | It breaks other drivers, which cut nothing. |
| **Refuse JDBC's pipeline if one more statement could have reached its limit** | Chosen for the second. |
| Refuse what follows a lone id for some time | It was there, with four limits, and a stall passed them all. |
| **End the connection after a lone id** | Chosen for the third. No program that follows the manual meets it. |

**Knowing the driver.** It logs in with `DateStyle=ISO`, where others send `ISO, MDY` or nothing. PgBouncer 1.18 passes that on as a SET, also under another
`ApplicationName`. The default name is a second sign. A wrong guess, as for a client that shares JDBC's pool, costs little: a size of 1 for `text`, one wait of 250 ms, and a refusal of pipelines of 255 or
256 statements with an id, or somewhat fewer.

**`direct_connection` is gone.** Under it a lone id waited for the next transaction, so the simple mode's second write had none. With it went the guess at a pool's
`SELECT 1`, and the id that was kept for a driver's silent second try. The field stays in the plan and `ALTER ROLE` still takes the name, since backups have both.

## Wrong guesses

- The estimate was first kept statement by statement, as the driver's source reads. After `getParameterMetaData`, version 42.5.5 cut at 60 statements where that sum said 61: it had counted a wide row for the
  first statement, which returns one column. A test found 142 rows for 101. Now each statement counts as the widest that the connection has had described.
- In the simple mode, the second Query was taken to arrive with the first. The driver flushes after each, and on a busy machine one of the first two tries got through. So a connection's first such query waits 250 ms.
  A program that sends this form is refused at its first try, and at each after that, since the refusal ends the connection.

## What a node cannot tell

- **The simple mode, with the id inside a working statement.** Until the next Query arrives, that is the documented single call. To wait for it slows every single call, so [only repeats wait](bugs/jdbc_repeat_runs_rest_of_request_again.md), and no wait is long enough. To refuse it breaks a safe
  program. To end the connection after the commit leaves the request half done. The only message that the driver answers while it reads is one that starts a COPY, which a pooler would take for one.
- **An id that comes after a cut.** The part before it has committed, with no sign that an id would follow.
- **A pooler that passes on neither sign.**

The manual names all three.
