# A review of the commit path

Five redesigns were read at `0fa2b082` for lost data, wrong answers and leaks, and tried on small clusters.
No lost write, unserializable answer or leak was found. One promised error code is wrong, and one kind of scan has become slow.
Those two are fixed, and so is a third find.

## Found

**An overlapping attempt is told that it has lost, and not that it has committed.** Two blocks have one request id, and both have read a row.
The second waits at `FOR UPDATE` while the first commits. [The manual](../docs/request-ids.md) promises it `55T05`, and the build from before these changes gives that.
It now gets `40001`. The leader tells a queued block that its answers no longer hold, and `Queueing::resume` ends the block without asking about the id.
A retry under the same id is still stopped. A client that gives up on `40001` takes a sale that was made for one that failed.
The cure is to pass that verdict through `check_request_id`, as a run on the node is. Shown by `overlapping_attempt_is_told_it_lost.py`.

**A scan that reaches the end of a table walks through a dropped neighbour.** A kept iterator has no upper bound, and relies on
`max_skippable_internal_keys` to stop it. RocksDB passes the rows under a range deletion earlier than that count, in `MergingIterator::SkipNextDeleted`,
and one by one if both are in the same write buffer. Beside a dropped table of 90,000 rows, a scan of two rows took 2 to 4 ms, against 0.05 before.
That went on for 6 to at least 10 s. A write pays it on the leader's thread, and no budget counts it. The cure is to use bounded iterators from a drop until the next flush.
Shown by `scan_beside_dropped_table.py`.

**A run ahead can keep a gap that lies in its future** (by reading only). `Read::newest` in `run/memo.rs` overlooks `newest_left_out`, so the second run
uses a page that lacks rows which are deleted only later. That run cannot commit, since it has seen past its position. It waits for the clock and runs again, which it need not have done.
It [now counts the gap's deletions](bugs/run_ahead_keeps_a_later_gap.md).

## Examined, and found sound

| part | what was checked |
| --- | --- |
| The thrifty quorum, and when entries are sealed | Only appends, notices and syncs are delayed. Acknowledgements still follow their sync. A hand-over, an election or a stop releases what is held. |
| Kept iterators | Every write to RocksDB, range deletions and sweeps included, ends them before the cache forgets anything. So does a flush. A snapshot is a new store, and nothing is ingested. The gaps of deleted rows are cut before any view has the write. |
| Kept plans and classes | The schema's address changes with its contents, as `Arc::make_mut` documents for weak references. Fences and a transaction's own DDL end the short cut. A role's serial is never reused. Rights also depend on heirs, but a site stops being an heir only when it is itself retired. |
| Runs ahead | The basis and the view come from one batch. Every event but an update, a notice, a clock's step, an answer or a collection ends all runs ahead. Both rules are applied afterwards. |
| Blind and deferred rows, key holds | They only decide who waits. A request to queue never commits, and a run under a hold is checked like any other optimistic run. |

Two scripts found nothing:

- `kept_class.py` made 558 checks of prepared calls for three roles. Most compare them with the same text unprepared, after grants, revocations, replaced
  functions and changes of `search_path`. Six follow a block's own DDL.
- `busy_queue.py` ran twice for 20 s on three nodes, with the leader killed midway. It mixes a queue, transfers, blocks and a long write, about 100,000 transactions in all.
  In the second run the threads that run ahead had over a third of the leader's CPU.

## Not examined

- Nothing was run on more than one site. Schema fences, two lanes, and the scope where owners differ were only read.
- Power loss and slow disks under the thrifty quorum, sites of five nodes, and snapshot installs were not tried.
- raft-rs was judged by how it is called, and not against its source. Of RocksDB's source, only the handling of range deletions was read.
- The bound of three tries for a block, and the leader's rests and rounds of polling.
