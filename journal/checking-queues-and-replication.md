# Checking queues, replication, streams and the quicker blocks

A model that had written none of this read each piece's promises and code, often before it was merged, and then tried to break it on real processes. It had four busy cores, so no time was judged.
The promises are [P190 to P195](../tests/promises/promises.md#queues-replication-and-quicker-blocks). The same model wrote [referrals](one-id-two-owners.md), so those have had no independent reading.

## What was found

| find | how | what became of it |
| --- | --- | --- |
| Claims and replication slots had the same table id. With one slot, no dead worker's claim would have expired. | Reading two unmerged changes side by side. They then merged without a conflict. | Fixed. The ids are now declared together. |
| A block that read a feed beside a catalog committed on answers that no longer held. | Reading what counts as a look-up. | [Fixed](bugs/feed_read_passes_for_lookup.md). |
| A rollback after a `setval` left its claims to expire. | 19 kinds of statement, each before, with and after a claim, and then rolled back. | Fixed. The commit that keeps the sequence was taken for the block's own. |
| A forwarded `NOTIFY` or claim needed a line for the site, where a group's should do. | Reading. | Fixed before the merge. |
| An id that a port had answered from an owner's record was free at that port. | One of 33 runs of the replay test with guests. | [Fixed](bugs/answered_id_is_free_at_its_port.md). It was older than these changes. |
| A worker gets `40001` if another takes a row whose claim it had undone with `ROLLBACK TO`. | `queues.py`, with no fault. | That is right, since it was shown the row. The manual now says so. |

The random faults found one wrong answer. The rest came from reading, by hand, or from [a stricter judge](checking-the-new-ways-to-write.md#a-second-look).

## By hand

- **Slots.** Two consumers that keep hanging up followed a site with a group's rows, copies and report copies. Keys moved between owners, and some transactions had 1,500 rows. Beside a handover, a new order, DDL and faults, the snapshot and the stream added up to the tables.
  After a lost port, a reseed, a continuous restore and disks that were put back, each got `55T04`. `TRUNCATE` and rewrites came in the right places.
- **Claims** wrote nothing else, whatever the block had written before: DDL, roles, 2 MB of rows, temporary tables or notifications. A restored cluster let them expire.
- **Cursors.** About 1,700 blocks fetched and moved through 4,000 rows, beside their own and others' writes, savepoints and forwarding. None committed on a row that had changed. A cursor's unfetched rows move with its block's snapshot, which is serializable but is not what PostgreSQL shows.
- **Orders that turn:** 8,000 random ones agreed with a sort. **Rows by key** agreed with the machine for 15 types of key.
- **The door.** 500 clients flooded two sites, and 36,212 of 43,680 transactions were refused. None of those had an effect or kept a lock, and none that was acknowledged was lost.

## Beside faults

Faults were killed, paused, wiped and cut-off nodes and ports, cut links and thin lines. The runs were on several builds, the last of each with the new windows.

| what | runs | result |
| --- | --- | --- |
| `together.py`, now with a slot at each port | Three of 40 to 45 s, one under `"carry"`: 2,928 requests, 8,031 replicated transactions | Held. |
| `queues.py` | Two, one under `"carry"`, both before the new windows: 10,125 tries, 2,963 committed claims, 5,004 notifications heard | Held. Its control is caught. |
| The booking desk | Two of 40 and 45 s, 19,793 attempts | No flag. Four planted errors were caught. An earlier run flagged its own outdated reads of a feed. |
| `verify` with counters and two lanes | One with `--forward`, one under `"carry"` | No anomaly. |
| `fresh_plans two_lanes` | 896 looks | None was stale. |
| New seeds | 600 of `--forward`, 658 of `--lines`, and about 400 of nine kinds | Four of `--forward` failed, by [the check's errors](checking-the-new-ways-to-write.md#a-second-look). |

That is far short of the 20,000 seeds that a release should have.

## The changed tests

Two were changed, since SQL that had been refused now works. Each has another refused form in its place, and is as strict. One more, of the search for a way to a lost port, was dropped by a change of the same file and without a word. It has been put back.

## Not tried

Cycles, which need 20 sites. Streams and the door beside faults. Anything at peak. A real subscriber or Debezium, beyond their author's tests. An upgrade from the last release.
