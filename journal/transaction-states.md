# A transaction as a state machine, and what its client is told

## The problem

Outside tests found eleven ways in which a session told its client something that had not happened. A commit was reported as
`53200`. A refused write used up its request id, so the retry was told "already committed". A query after a plain BEGIN lost
its report copies. None was in the protocol between sites. All were in `Session`, which had 23 fields and 88 methods in 16
files, held its socket, and could be run only on a real cluster. A transaction's state was spread over several flags, and any
step could return an error at any time, also after the commit.

## The shape

| option | for | against |
| --- | --- | --- |
| The whole session as one polled state machine, as in Quinn | No `async` at all | A query string, a COPY, a long Parse and a large answer each wait in the middle, so each needs a hand-written continuation. Not built. |
| All `async`, over a trait for I/O | The least change | The simulator could run it, but a transaction's life would still be implicit in who calls whom. Not built. |
| **The transaction as explicit states; the protocol as `async` code over a `Host` trait** | Each part has the form that suits it | Two styles in one crate |

Each state is a type that owns the transaction, and has one `resume` that takes only what that state can be waiting for. We
first sketched one `resume(Event)` for all states, but most pairs of state and event would then be "unreachable". With a type
for each, the rule that matters is in a signature: `AtLeader::resume` takes the node's outcome and nothing else, `Host::submit`
has no error, and filling the gaps in the output cannot fail.

## Decisions on what is told

- **Whether a statement can write is asked again whenever the schema may differ**, on the node's newest view. It used to be remembered
  from Parse. The position of the newest change cannot serve as the schema's version, because changes to different catalog keys can
  arrive out of order. The identity of the node's copy-on-write schema can. Only "it needs the leader" is remembered under it.
- **Rights come from the newest schema too**, because a stalled copy can move a read back to before its role was made. The run
  still reads the role's row, so that it cannot stand after a REVOKE whose outcome the node has yet to hear.
- **A read with a request id runs locally, and only its answer goes to the leader.** Ignoring the id would be simpler, but a repeat
  is promised the first answer and another statement `55T06`. Sending the query, as before, lost report copies and let readers use
  the leader's threads. If the id cannot be recorded, the read is answered all the same, because reads must go on in a partition.
- **A request id keeps a digest for each of its first 15 statements**, and one for the rest. A single digest cannot judge a repeated
  block at its first statement, when the others are not known yet.
- **A row limit refuses the first write after the last wanted row.** Refusing any limit on a query that can write would break
  drivers that fetch `SELECT book(...)` with a limit of 1. Comparing the row count with the limit misses
  `SELECT ... WHERE book(n) = 1`, which has one row and many effects. Of 26 queries compared with PostgreSQL 15 at a limit of 1, 24 are
  refused and one agrees. One differs: a set-returning SQL function in a select list runs to its end here.
- **A stalled copy is read under the schema of its own position.** PostgreSQL reads old rows under the newest catalog, and that would
  have been the easy cure for `SELECT *` after ADD COLUMN. But a read must see exactly the updates at or before its position. So the
  description follows the run when the client has not seen it yet, and otherwise the next Parse is described at the older position.
- **Demands add up.** Statements that are sent together run at one position, so the strictest `after`, `max_lag` and timeout hold.

## Relatives that the reported cases led to

A reader's call of a function that *can* write went to the leader even without an id. Four endless reads took the threads that
a large INSERT needs to be parsed. A request id or a `max_lag` that was set inside a block did not apply to it. `statement_timeout`
and `client_min_messages` were lost like `after` when reset later in a string, and a change of `tidemark.at` was ignored. A block
described its statements at the present and ran them on its snapshot. Each has a test in `crates/tidemark/tests/sessions/`. Of the first 26
new tests there, 25 fail at 6632af8; the other keeps a behaviour that had to survive.

## Cost

Two one-node clusters ran side by side, built just before and just after this change in the `dev` profile, on a busy machine. pgbench sent
each about 7,000 prepared calls a second of a function that updates one row. The figures are a node's CPU time for each call, over four runs.

| | before | after |
| --- | --- | --- |
| client threads, asking the schema at every execution | 33 to 68 µs | 0 to 8 µs more |
| client threads, remembering the answer | 29 to 66 µs | 4 to 6 µs more |
| the thread that runs transactions | 20 to 25 µs | the same, within 3 µs |

So a write costs about 5% more CPU in all, and a prepared read 1 to 3%. Waits were not measured.

## Wrong guesses

- We took those microseconds for the extra look at the schema, but remembering its answer made no difference that we could measure.
  The profile is flat, and the cause is not known. The answer is remembered all the same, because that look grows with the number of
  tables and functions that a statement uses, and this test had one of each.
- We first skipped compiling an INSERT at its own node, since its first word shows that it writes. But the node and its sessions
  share one plan cache, so at a leader that would move the compiling of every unprepared write onto the one thread that runs
  transactions. Short writes are compiled at their own node again.
- A snapshot first refused a report copy only if it held writes. The simulator's ownership check failed at seed 1816 on a block that
  both read one and wrote. A write need not leave anything behind, so what counts now is that it has tried to write.
