# Advisory locks from another port

**The problem.** n8n takes `pg_advisory_xact_lock` and then writes its home tables. At a second port the lock got `55T03`, since one site gives the cluster's locks.
Under the scope `own` it got its site's lock, and then could not forward.

A lock promises two things: no other session has it, and a session that has lost it commits nothing. The second is checked in the committing run, by a read of the holder's row.

| option | why not, or why |
| --- | --- |
| Give the client's site's lock, and forward the write anyway | n8n at two ports would each hold "the" lock, and write the same rows. |
| Take it at the keeper, and let the holder write anywhere | After a cut of 15 s another session has the lock, and the first still commits at its own site. A lease would put clocks into a promise. |
| Ask the keeper just before each commit elsewhere | The lock can be lost between the two. That is a commit across sites, without its atomicity. |
| Take it at whichever owner the transaction writes | The lock comes before the write that would tell, and two owners would give one key twice. |
| **Take it at the keeper, and let the holder write only there** | Chosen. |

That is the rule which the keeper's own sessions had already. A claim is forwarded as any write is, under the session's role, so the keeper's line in `[accepts_writes]` is all the consent
that it needs. The core is unchanged. The holder's snapshot stays after the position of its grant, so it sees its predecessors' commits in a report copy too.

- The run says which site gives the lock, in the call that it asks of its session. So a replay after the keeper has moved asks for another lock, and gets `40001`.
  A request id's record has that site too, so a repeat at another port does not take a local lock in its place.
- The keeper refuses a forwarded claim unless its own log says that it is the keeper.
- One site keeps all of a session's locks. A second holder's row would allow no commit that the first does not.
- A transaction that writes nothing is not refused at the session's own site. A `NOTIFY` or a claim on rows counts as a write.

**The cost.** A migration tool at such a port used to be refused at its lock. It is now refused at the commit of its first DDL, with the same advice.
And the home must be the keeper: it is, wherever the tool that made the tables took a lock.

With this, n8n imports and runs a workflow at a port 100 ms away. `sessions/distant_locks.rs` has the exclusion, the refusals, a killed leader and a cut.
Five clients at two sites also added `max(n) + 1` under one lock, three of them in two transactions, through pauses, two cuts of 18 s and a kill. All 508 numbers differed.
