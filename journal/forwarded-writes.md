# A write runs at its owner

**The problem.** None of 21 real applications worked at a second port. Each got `42501` at its first write, if only a login's.
[The manual](../docs/forwarding.md) says what holds now.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| Who forwards? | A proxy that pipes the connection to the owner. A commit across sites. The program that a session already sends to its leader. | **The program.** A pipe costs a round trip for each statement, cannot choose by row, and is outside the simulator. A commit across sites would block on a lost port. |
| How is the owner learnt? | From the plan of the statement. From a setting. By running it. | **By running it**, since a function's parameters decide. The local leader stops at the first foreign key, and names it. A connection that has lately been sent away first *scouts* on its own node, for 16 writes. So local bookings run as before. |
| Who keeps the request? | The sender's leader. The client's node. | **The client's node.** Its leader only relays letters, so they take its detours, and an election there loses nothing. |
| How is it run at most once? | A record in the owner's log. A pin to one process. | **A pin**: the node, its term and the stamp of a ping. That *host* remembers the request for as long as it would take it, and submits it to its own gateway, which already outlasts elections. Nothing more is logged. A dead host means `40003`. |
| When is a refusal certain? | | When the host says so, or the last byte was never sent. A host is named only on the proof of reach that eager peers need, which keeps promise 4. |
| Large programs and answers | One message. Parts. | **Parts** of 16 KiB, in a window of 64 KiB to 4 MiB, so that pings and marks on the same link are not held up. |
| Cancels | | A letter to the host. The client hears `57014` only if the host has said that it stopped. |
| Groups | The nearest member. One member. | **The member with the lowest id**, so that a repeat from any port finds its id. |
| Sequences | Drawn at the owner. Drawn at the sender. | **At the sender**, which has its own range already. `currval` and replay work unchanged, and a block needs no trip for an id. Row numbers (`_version`) are the owner's, and are checked like any answer. |
| What a block was shown | Each statement at the owner. A rehearsal on the local copy. | **A rehearsal**, and the usual replay at the owner. So even a report copy will do: a wrong rehearsal costs a `40001`, and decides nothing. A write that finds no row or breaks a constraint is asked of the owner, since a client acts on that without COMMIT. |
| Rows with no copy here | Refuse. Ask the owner. | **Ask**: the statement goes there with all before it, and without effect. The owner keeps nothing for an open block. |
| Leases for retries | | **None.** A lease would stop the owner's hot row for a round trip, which is the starving that must not happen. |
| Request ids | At the sender, at both, or at the owner. | **At the owner**, in the same commit. A transaction that writes nothing asks the owners that it has read. One that writes elsewhere looks for a receipt in the copies that it has read. |
| The next read | Send the rows back. Wait for the copy. | **Wait**, for the write's position. The host hurries its marks to the client's site. |
| A flood | Lines in the scheduler. Lines before it. | **Before it**, at the host, so the scheduler is unchanged. Eight may always be in, and up to 256 while fewer than eight transactions are ready to run. |

## Figures

In the simulator, at a round trip of 100 ms, with the client on a follower (`hot_sessions/forwarding.rs`):

| | ms |
| --- | --- |
| A local booking | 4.6 |
| A forwarded call, median and longest | 106, 108 |
| A block on rows that the site holds | 110 |
| The same with writes that find no row | 223 to 232 |
| A write and the read after it | 120 to 128 |

On real processes (a debug build, two sites of three nodes on two cores of a busy machine, 100 ms apart), medians:

| | ms |
| --- | --- |
| A local write at the owner, and at the sender | 4.9, 3.9 |
| A forwarded call | 107 |
| A block that reads and writes a home table | 117 |
| A write and the read after it | 121 |
| A block with one statement on rows that the site lacks | 223 |
| A local write at the owner, while 300 clients forward 2,400 a second | 3.8 |

That flood was limited by its clients. The simulator has one that fills the lines.

With only `[accepts_writes]` added, Directus, Celery, pgbench, Alembic, Prisma and Oscar do their jobs at a second site 100 ms away.
Directus then takes three minutes to make its schema, since each change of it needs both sites.

## Wrong guesses

- *The copy follows the answer at once.* The rows did, but the mark came at the owner's next step. The block with fruitless writes took 319 ms.
  Fine steps made it 280, and sending the marks to the client's site 226.
- *A site that is not silent can be reached.* A write then got `40003` more than 500 ms after a cut.
- *Any transaction with an id should use it up at the owners that it has read.* Plain reads then got `40003` during a handover.
- *A repeat of a block has the same statements.* Not once it has seen "sold out". It is looked up by its first query.
- *Only a repeat that writes nothing can miss its first try.* One that sold the last seat went on to another port's waiting list
  (`repeat_goes_to_another_owner`). Attempts that overlap still could, until [referrals](one-id-two-owners.md).
- *What a kind of call draws can be remembered for a version of the schema.* Reserving values changes that version.
- *A session's program has only its client's statements.* A ROLLBACK TO adds a call, which the owner refused. The replay test found that at its first run with guests.
- *An owner that refuses rows which it does not write has met a second owner's.* Or it has just handed them over (`forwarded_write_meets_handover`).

## What is left

- A block on a busy row at its owner can lose without end, since it has no lease.
- A connection that holds [the cluster's advisory locks](locks-from-another-port.md) can write only at their keeper. One with any other lock cannot forward.
- dbt cannot work at a second port. It sends `TRUNCATE` and `INSERT` in one transaction, and `CREATE TABLE AS` from the home's rows. Both are DDL that needs the home, and
  forwarded work never changes the schema. Temporary tables at the owner would not be enough, so they were not built.
- A transaction that writes nothing asks its owners one after another, where it could ask all at once.
- A dead host means `40003`, also under a request id, where the sender could repeat it.
- The owner's `pg_stat_activity` does not list a forwarded transaction. `top` asks the senders.
