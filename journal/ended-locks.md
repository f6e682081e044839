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

Memory ends at a change of leader, and after two generations of 16 MB. A plain lock or a table's from before then is refused. A claim must outlast both, so the
commit of any other lock also deletes the claims that it beats. For a row's, it looks for them in a way that is validated but involves no other lane unless there is one.

## Forwarded transactions

Two blocks of one site may commit at two sites, whose leaders know nothing of each other's locks.

| option | why not |
| --- | --- |
| Keep plain locks to one member, as claims are | It refuses blocks that work today, and a copy's rows can be locked too. |
| Judge the locks as the client's leader relays the request | It costs no trip, but a leader that has been replaced still relays, and claims could not be deleted. |
| **End them at the client's site, in a small transaction of their own** | Chosen. |

A block's locks end there before its COMMIT is sent on. By then its client has done its work, so whoever locks the row afterwards does not overlap with it. If the owner then refuses it, a rival may have lost for nothing.
Locks that are taken with the COMMIT are known only to the owner, which reports them. They end before the client is answered.
They count from the site's own present, since the owner's clock may be ahead.
