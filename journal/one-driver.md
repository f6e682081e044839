# One driver, and a disk that misbehaves

**The problem.** 100,000 seeds had passed, and yet eleven short scripts on real nodes showed defects, three of which lost
acknowledged rows. Nearly all concerned disks. The server decided by itself when to install a snapshot, what to do about damage,
when a disk was full and when to delete what it had set aside. The simulator had its own version of the first, and none of the rest.

The clearest case: a snapshot has two indexes, that of its last batch and that of its saved state, which is up to a second
older. The server asked the core about the first, and the simulator about the second. So the simulator's node was right and the
real one, given a snapshot that came late, went on from the wrong entry.

## What moved

`core/src/storage/` and `node/disks.rs` now decide, and both drivers only do what they are told and report what came of it. The
contract is at the top of `core/src/driver.rs`. The server keeps two decisions, both outside any run of a node: it retries a folder that it
cannot open for lack of room, and it stops if a part that it has just set aside is damaged again.

## Decisions

**The node asks for the entries after the last that it applied.** Before, Raft handed entries out from a cursor of its own, and the
store had to be kept in step with it. Asking about the right index would have mended the script, but left two cursors. With one,
a snapshot of any age can be installed without skipping an entry, and `Replica::apply` asserts that. It also let the install move off
the core thread, and made the next decision possible.

**Only the part that is damaged is given up.**

| option | what came of it |
| --- | --- |
| Set everything aside and restart empty, as before | The node forgets its votes, so one bad block makes it as good as an emptied disk. It had to wait for the others to be a majority without it, and that wait was two deadlocks: one shown by a script, and one suspected. |
| Keep that, and special-case the deadlocks | Not built. Each case needed the damaged node to lead or to vote for a while longer, with rules for when to stop. |
| Replace the store and keep the log | Chosen. The log is what Raft's promises rest on, so the node goes on voting, and a site of three survives a damaged store and a dead node together. |

A node without a store needs no rule of its own against silent loss. Its log still wins elections against logs that lack an entry, and a
leader runs nothing until its store has every entry. A damaged entry of the log is the mirror image: the store has its effects, so the
log is trimmed past it. That is why the script in which a site served 78 of 500 rows now ends with all 500, and not with a wait.

A log that cannot be read at a start still takes the store with it. Keeping the store was considered, but the log carries the cluster's id,
and a foreign store beside a new log would have needed another check.

**Any member sends snapshots.** Each says in its heartbeat how far its store reaches, and what it needs. The site's state used to be
saved only when the leader tidied, once a second, and a site that cannot commit is never tidied. So a member now also saves it when another
needs that. A fetch that makes no progress for 5 s goes to the next member, and the limit doubles, so that a slow source gets through in the end.

**The log kept for others gives way first.** It is now cut to what leaves twice the reserve free, at each reading of the free space. The
smaller fix, to trim once the disk is full, would have refused writes for a moment each time.

**A store is hung if another member has finished the batch that it is on.** A plain timeout would depose leaders whenever all disks
are slow. Counting all time spent behind the others was rejected too: a follower that is catching up would then refuse its clients' writes.

## The simulator's disk

One seed in five is now about disks (`simulate --disks`), on sites of three and five, and the other seeds draw most of the same faults. Damage
shows only when it is read, and a cache may hide it. Each of the three kinds of write may hang, fail or meet a quota. Batches and logs
tear. Disks come back old, empty, unreadable or from an earlier cluster, which is simulated for the purpose. Snapshots take time and stall.

Six in ten of these seeds may put a majority of a site's disks at fault. The difficulty is to know what is then promised. Excusing failures
after the fact would have blunted every checker. Instead, `tampering.rs` allows a fault only if some disk would still show every entry that a
majority ever synced. If the site then waits, it must give advice, and no member that stayed up may have a sound and current copy. An operator
follows the advice, and all the usual checks run. That is what shows that nothing was deleted meanwhile.

A few faults should stop a site for good, so they come after the history has been judged (`finale.rs`). Their shape is fixed, and only their
cluster and timing are random.

### What the seeds found

The first 400 seeds, with only a minority of disks at fault, found nothing. These came with majorities, foreign disks and aimed faults:

| what went wrong | how often | cause and fix |
| --- | --- | --- |
| **Another cluster's store was installed, and then copied on** | 1 in 8,000 | A source was chosen by its last heartbeat, and had since restarted on a foreign disk. A snapshot's own cluster id is now checked. |
| Another cluster's data was deleted | 1 in 600 | This cluster's log had been set aside beside it, and one record stood for both. |
| A site never committed again | 1 in 2,500 | The leader's damaged entry was not yet committed, so it could not be trimmed. But the entries before it were no longer read, and followers needed those. They are now trimmed first. |
| A node never got its snapshot | 1 in 1,500 | It had missed the entry that names the cluster, and so trusted no source. It now takes the name from the leader. |
| Requests overran their limits by seconds | 4 in 3,000 | The leader was within reach, but could commit nothing until a member had its snapshot. With a real store that takes minutes. Such requests are now refused in time. |
| An emptied site stopped instead of saying why it waits | 16 in 1,500 | An older check of the holders' progress fired first. |

The simulator was wrong about as often. It objected to a term being used again after every disk that knew it was gone, although nothing had been committed in that
term. It took a disk for mended a moment before the log had recorded that. It expected a site that had never been founded to heal beside an
unreadable log, which no node could tell from a site with two emptied disks; and likewise one of five
with a foreign disk, an emptied one, and a member that had never learnt the cluster's id. And its operator left one site waiting for another.

### The defects, put back

Each is a `Mistake`, and `tests/mistakes.rs` must find a seed that catches it and that passes without it.

| defect | mistake | disk seeds tried until one caught it |
| --- | --- | --- |
| A late snapshot rewinds a node | `InstallLateSnapshot` | 7 |
| Damage behind a cache is copied | `CheckSnapshotInCache` | 14 |
| A half-filled node hides a loss | `TrustHalfFilledLog`, `ForgetWhatWasCommitted` | 1, 3 |
| A disk of an earlier cluster joins | `JoinWithForeignDisk` | 12 |
| An emptied site looks well | `StartAfreshUnasked` | 1 |
| A damaged leader stops its site | `AskOnlyLeaderForSnapshot` | 14 |
| A damaged node leaves nobody to elect | `WaitForSuccessorWhenDamaged` | 8 |
| A source that hangs is awaited for ever | `WaitForSnapshotForever` | 14 |
| The kept log fills the disks | `KeepLogRegardlessOfSpace` | 120 |
| A leader with a hung store stays | `OverlookHungStore` | 59 |
| A graceful restart beside a dead node stops the site | `IgnoreGracefulStop` | 2 |
| A lost member is trusted | `TrustLostMember` | 19 |
| A reseed never ends | `ReseedNeedsItsBase` | 52 |
| Damaged data is deleted too soon | `DeleteSetAsideEarly` | 1 |

At first two of these were caught by none of 200 seeds, and four by three or fewer. Unaimed faults seldom arrange a late snapshot or a half-filled log,
so the nemesis now strikes at those moments. The late snapshot is still caught by only one or two seeds in a hundred. The check of damage behind a cache is
weak evidence, since the simulator plays both the cache and the check; that one, and the quota that RocksDB takes for fatal, are
[tested on real files](checking-files.md).

### How much has run

About 20,000 disk seeds while the above was found and mended, and then 10,000 new ones on 338badf, from 200,000 on. None of those lost a
write or gave a wrong answer. Three failed: the member without its cluster's id (above), and two with no disk fault in force, both
while lanes were changing (229949, a late refusal; 243639, a leader that spins).

Of 9,000 more on 39feddd, from 300,000 on, one failed, and is not mended. In seed 310649 a reseed does not end while its writer writes. The stream
is kept to 500 bytes there, about one round trip of the writes, so the reseed may be trimmed past whenever its window is full. That is a guess.

## Left open

- A store that is slow, but finishes a write every second, keeps its node in the lead.
- A node that is rebuilding trims no log. If it has no room for the snapshot beside the damaged store, an operator must move that away.
- If the log's own writes are refused, so is the record of a trim, and only freeing other space helps.
- Reads do not hang in the simulator, and its stores take no space.
