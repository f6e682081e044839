# One winner among a row's lockers

**The problem.** A plain `FOR UPDATE` has a place in a line for a second, and a claim is a row. Neither looks at the other, and the replay at COMMIT
notices only a changed answer. So two blocks that used a row as a mutex both committed. A plain lock must gain no commit and no round trip.

| option | why not |
| --- | --- |
| Make each plain lock a claim | A trip and a commit for each statement. |
| Make the line's places binding | They have no strengths, cover 64 rows, and are given by each node on its own word. Forwarded blocks have none. |
| Rewrite the locked row at COMMIT | Its `_version` and its change feed would show that, and two shares would conflict. |
| Write a mark in a private table at COMMIT | Our first plan. That table has a lane of its own, so a local booking could come to wait for the other clock. Marks would need sweeping too. |
| **Keep the marks in the leader's memory** | Chosen. |

A call keeps only the position as of which it was given its locks. The replay finds the rows again, and the leader compares them with the locks of
the transactions that have committed since. It does so as it commits, one transaction at a time, so a run that was made ahead needs no more care.

Memory ends at a change of leader, and after two generations of 16 MB. A plain lock or a table's from before then is refused. A claim must outlast both, so a
plain lock's commit also deletes the claims that it beats. It peeks for them, which is no read, and so involves no other lane unless there is one.

**What is left.** A claim can be made between a plain lock's run ahead and its commit. Only memory then knows of the conflict, as it does of any
between a claim and a `LOCK TABLE`, and a new leader lets that claimant commit. A forwarded block's plain lock is known only to
the leader that it goes to ([open](bugs/two_blocks_of_one_site_lock_one_row.md)).
