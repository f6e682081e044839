# An independent review of the running system

Someone who had written none of it listed 25 promises from the brief and the documents, recorded what clients sent and got
back while nodes failed under load, and judged the record with a checker of their own.

**What was checked.** 5 runs on 15 nodes, with 144 fault episodes: kills, pauses, one-way cuts, slow sites, and old, empty or
damaged disks. Among 546,000 acknowledged writes and 1.83 million reads there was no lost write, no cycle and no gap. The
checker caught all ten anomalies planted in a record. One run had `leave_behind = false`. There, as that setting implies, lag below a dead site
grew, and 10 of 92 checks that unaffected writes go on failed, which is finding 7. Full scale, power loss, full disks, wrong clocks and reseeding were not checked.

## Findings

| what was wrong | the fix | its test |
| --- | --- | --- |
| After a read-only `40001`, the next BEGIN got the older prefix however late or unrelated, and missed the connection's own write. | Only the next transaction gets it, within 2 s, and with the same first statement. | `a_block_that_a_stalled_copy_sent_back_is_retried_from_the_older_prefix` |
| Beside one dead node and one restarted, a write was held for 2 s, and committed if the dead one returned. | The gateway counts only members that could form a quorum: voters, admitted members while there is a leader, or everyone. | `a_write_is_refused_at_once_beside_one_dead_node_and_one_that_cannot_vote_yet`, `no_write_is_refused_while_the_others_restart_one_after_another` |
| With no fault, 6 of 12 read-only blocks that read a hot row and then a report copy got `40001`. | The statement waits for a healthy copy, and moves back only if it has stalled or time is short. Now 0 of 12. | `a_block_waits_for_a_healthy_copy_rather_than_change_an_earlier_answer` |
| `BETWEEN SYMMETRIC` was a syntax error. | `0A000`, with a hint. | `tests/sql/tidemark/refused.slt` |
| Four indexes took 100,000 rows past the limit of 400,000 keys. | See below. | `index_entries_do_not_use_up_the_promised_rows`, `a_leader_that_a_large_commit_keeps_silent_is_not_replaced_unless_it_dies` |
| A COMMIT that needs a cut-off peer may get `40001` rather than `55T01`. | At first only documented. A COMMIT now names the peers of its answered writes, and the leader looks at those first. | `a_commit_that_needs_a_lost_peer_is_told_so_though_its_answers_have_changed` |
| The list of missing SQL was out of date. Nothing said that a statement with no owner leaves out report copies unless it is read-only, what `leave_behind = false` does to eager writes, or that a copy over 5 s behind is read frozen. | The documents say so. | |

The reviewer's directed cases all pass with the first four fixes. 

The fixes changed what each simulator seed means, and seed 627 then found an older fault: a paused node answered an overdue
schema change before its own readers could see it. The answer now waits for the store.

## Room for index entries

A cap on indexes would not do: changing an indexed column writes two entries, so 400,000 keys allow one index. Raising the limit
alone failed too. 500,000 keys kept the leader's thread busy for longer than an election takes, and ended in `40003`.

So from 100,000 keys on, the leader first tells the other members, and they put off elections for 2 s plus 5 microseconds a key.
A closed connection still starts one at once. On three nodes and a holder, at a load average of about 30, with no election:

| 4 indexes | keys | result |
| --- | --- | --- |
| insert 100,000 rows | 500,000 | 4.0 s |
| change all four columns of them | 900,000 | 5.5 s |
| insert 399,000 rows | 1,995,000 | committed |
| insert 499,000 rows | 2,495,000 | `54000` |

The price is a slower failover if the leader hangs or is cut off just then. Entries still count toward the 64 MiB, so 100,000
rows with very many or very wide indexes get `54000`. The site still stalls while it saves such a commit; carrying it in pieces
remains the cure.

## The checker's own changes

It was changed in four places after its first run, and someone else read them.

- **The bound on `_version`** is exact: a new row is at least one above its key's last. No check holds it to 1 where nothing was deleted.
- **A DELETE that found no row needs no eager peer.** Sound: it is excused only if the feed shows no deletion, and the feed must equal the replay.
- **The BEGIN after a read-only `40001` may be stale.** Too loose. The excuse outlasts other transactions and any delay, so it
  hides the first finding. It should end as the fix does.
- **A held write has its own verdict.** It still fails the run, but only if the write commits and began over 500 ms before the
  fault ended. One that is held for 2 s and then refused passes.

## Repeated after the last fix, on 50c1a39

A second reviewer tightened the last two rules above, and ran three new seeds once each, with 29 fault episodes a seed on 15 nodes.
Among 384,822 acknowledged writes, 74,858 refusals and 1.2 million reads, no promise of safety or timing was broken. All 12 planted anomalies were caught.
A write without a majority was refused within 37 ms, and copies below a dead or slow site were at most 249 and 1,038 ms behind.
58 more directed cases held, for roles, UNIQUE races, index builds across a failover and rolling kills.

Two probes failed, since they still expected `0A000` for ADD COLUMN and CREATE INDEX. They were replaced by DROP COLUMN and a partial index.
A third reader found all four changes at least as strict as before, and ran the first seed again with them: it passed. The bound of 500 ms
on a refusal's arrival is the review's own, and stricter than the documents.

Found and left: an expired `tidemark.at` gets the right code with a message that blames a lagging site, and a partial index is refused
as "WHERE is not supported". As before, full scale, power loss, full disks, wrong clocks and reseeding were outside this review.

One more new seed passed on de0e792, the last change to the code: 127,715 acknowledged writes through 29 fault episodes.
