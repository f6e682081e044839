# One control log

**The problem.** Sites agreed in three ways. The schema had Paxos. A change of placement had a coordinator, with votes of its own for the
case that it was lost at the fence. A retirement was a state machine in the command line, which the simulator could only imitate.
Placement and retirement made 69 of the 499 bugs. About 24 were "only the lost coordinator knew", "the voters differ from the sites" or
"the folder is stale". Two lost ports could not be retired at all.

## What was built

Each step is now a **decree** in the log that already held the schema: an entry that changes no catalog row. The six stages and their
readiness are unchanged. [The earlier objection](changing-placement.md), that a majority cannot speak for an absent writer, is about
readiness. A step forward is still proposed only when every site has reported that it is ready, and the majority only chooses between
that step and the way back.

| went | because |
| --- | --- |
| `Proposed`, `Refused` and `Deferred`, and the ranks that an undone switch had spent | The log has the switch or the fall back, never both. A switch cannot be undone. |
| Steps in pings, and the message that told of a change | Any site passes on the log. |
| Both renewals of the voters, the wait for a joining site's vote, and the rule that a removed voter does not count | The switch and the removal name the voters themselves. |
| The wait until a joining site has the schema | It has taken a step, so it has all the log before that. |
| `repeat_removal`, `settle_schema`, and the simulator's own retirement | The driver works out each change from the sites' pings, and begins the next. |

## Choices

**A second log for the placement?** It would leave a schema change's number alone. But the order of the two is what several bugs were
about: a lost site's last change must come before its rows are counted, and a joining site must have the schema. One log gives both for nothing.
The price is that a decree lifts the catalog's fences, so a step forward waits while one stands.

**Who drives.** If every admin site did, 100 sites would exchange 10,000 pings a beat for the whole of a fill. They stand in a line, behind the
site that proposed the last decree. Each watches only those before it, up to the first that answers.

**Two sites.** With one of two lost there is no majority. The operator's word that a site has stopped allows one more quorum: all the other voters,
if they are at least half. It meets every majority, so the word may even be wrong, as it is in the simulator. A test goes through all pairs of
quorums for up to five voters. The same rule retires two of four.

We considered letting half of the voters fall back from the fence without that word, since both halves would decide the same entry. But a
half that has accepted the switch may complete it on the operator's word, while the other writes without fences. So it was not built. **One of two sites
can no longer begin or undo a change alone, or leave the fence.** The same holds for a majority without an admin site: a site that may not change
the schema must not be able to decide an entry.

**Skipping steps.** A site that was away may find several decrees waiting, of which at most the first goes forward. It takes the last, but never skips a removal,
and skips `settled` only for a removal. Before, it could jump from the switch to the next change, and so erase a dropped copy without
having heard from its writer.

**Several lost sites.** Each has its own `Loss`, with its own stream ends. Merging the copies of a group that has lost two members was rejected for
[the old reason](retiring.md): a holder forgets deletions. We first thought that each site's rows could simply be judged alone. But B may have read a row of A's
that no survivor has, and kept bookings of B's may rest on it. So rows that another lost site held are never whole.

**The heir's copies** of a lost site come with the acceptance, which is an ordinary change. In the gathering they would delay the heir's own rows by a fill.
The removal notes them, so that no folder has to remember them.

**Older folders** have each site's step and none in the log. Any step that one site has taken may be taken by all, so the first decree restates the furthest.
That needs word from every site. Without a lost one it is still safe, except at the fence, where only that one may have switched. A removal is refused there.

## What it costs

Five sites of one node, on a crowded machine, with a development build against a release build of the program before. A change moves a group to another member,
and then a port with a copy at its heir is killed and retired. The runs at 150 ms were made three times, one of them with 400,000 rows, and differed by 0.4 s at most.

| round trip | | `apply` | the group takes no writes | until the heir writes | until `retire` ends |
| --- | --- | --- | --- | --- | --- |
| 20 ms | before | 1.1 s | 0.31 s | 5.4 s | 6.5 s |
| | now | 1.1 s | 0.31 s | 4.0 s | 5.2 s |
| 150 ms | before | 2.7 s | 0.8 s | 6.8 s | 9.2 s |
| | now | 4.2 s | 1.2 s | 6.7 s | 10.9 s |

Each step takes two more round trips. `retire` listens for the lost port for 3 s, and no longer waits 1.5 s before that.

A driver that gets its ballot while the sites get ready at `fence` and `switch` took the pause at 150 ms from 1.2 to 1.0 s, and the command from 10.9 to 10.4 s.
That is a flag in the driver which sets `Demand::majority`. It is not in yet: it has had no seeds, and one script in `dropped_copies.rs` then no longer stages its case. Keeping one ballot from step to step would save the rest of the first round trips.

## What went wrong

- The first driver proposed the switch as soon as it had every site's report. A site that took over from a lost driver had that driver's report too, and so
  switched with a site that it knew to be silent. `coordinator_away_at_fence_stops_group` found that. Silence at the fence now always means the way back.
- A site that the log had removed, and that did not know yet, worked out a change in a placement without itself, and panicked. One of the first 30 mixed seeds.
- A request was refused at once if a majority seemed silent. Checking a plan with 1,000 tables takes so long that the sites did. It now has two seconds, and is never
  refused once it has been proposed.
- The first gathering kept the order in force. That can have a wait on no cycle, which no cluster file may ask for, so the folder's file became unreadable. The removal now carries the order for the gathering.
- 29 scripts staged their faults by hiding the pings that carried a step. Hiding the log instead would also stop the packets that name it. So a debug build can hold a
  site back from a step (`core/src/holding_back.rs`), which is what a slow clock does.

**Older folders** were tried by killing every node of the release before at 14 points of an `apply`, a handover and a lost port's retirement, and starting this one on them.
Each went on to its end, with its rows. No test in the repository does that yet.

**A false alarm.** `interruptions.rs` once reported a lost booking, acknowledged by an heir that was killed at the switch of the acceptance. It did not recur in 108 more trials.
The check took as many of the first *acknowledged* bookings for copied as it had seen rows at the holder. But a row can be there and never be acknowledged, if its site is killed
while the answer waits for the holders. One run of the tests showed that eight times. The heir's first booking then counted as copied. The check now goes by the bookings' numbers.

**Two lost sites** at random passed 213 seeds, and the next found [a bug](bugs/second_loss_amid_gathering_empties_copy.md).

## Not built

- **A site as its own heir.**
- **Rows that never existed.** `retire` asks for `--accept` if any table has no copy of the lost site's rows, even if the site never wrote one. No survivor can know that.
  A writer would have to announce its first row of each such fragment in its stream, and existing folders all theirs.
- **A takeover in constant time.** It [came later](gathering.md), as did most of the trial below.
- The random seeds lose one site. Two are lost only in `promises/several_losses.rs`, whose random script judges keys and not histories.

The trial in which the driver gets its ballot early is `e9e40d74`, in the history and not in the tree. It cut a moving group's pause from 1.2 s to 1.0. It has had no seeds, and one script no longer stages its fault under it.
