# The model check, the fuzzers, and a review of the core

The simulator samples runs of the real core. It cannot show that the two rules hold in *every* order of events, and it
only ever sends sound input. `crates/model` covers the first and `crates/fuzz` the second.

## The model

It has three sites: two lazy edges, the backedge that closes them, a key with two writers, and the schema. Positions,
marks, fence starts and both rules follow the core. It was written by hand from the core, and nothing ties the two
together, so a change to `Frontier::limit` or to a notice needs the same change there.

Three choices keep it small and make it say more:

- **No policy.** Any clock may move at any time, and a fence may be asked for, postponed or lifted at any time. A lost
  site is one that takes no more steps. A reachability property shows that the others do go on without it.
- **No reader steps.** Each state records the newest position at which each site could ever have read each key. No write
  below that may be missing there, then or later. That judges every possible read at once.
- **Only the leader that will fail has uncommitted entries.** Elsewhere a slow commit looks like a slow link.

| scenario | ticks | writes, fences, postponements, failovers | states in CI | with a tick and an uncommitted entry more |
| --- | --- | --- | --- | --- |
| cycle, with a lost site | 3 | 3, 1, 0, 0 | 405,264 | 3,198,100 |
| group | 3 | 3, 1, 0, 0 | 1,230,585 | 9,471,093 |
| postponing, in the group | 3 | 2, 1, 1, 0 | 2,027,742 | not run |
| schema | 2 | 2, 2, 0, 0 | 202,880 | 2,020,920 |
| the writer fails over | 3 | 2, 2, 1, 1 | 1,066,659 | 7,283,166 |
| the holder fails over | 2 | 2, 1, 0, 1 | 112,452 | 1,613,622 |
| cycle, group, failover and lost site together | 2 | 2, 1, 0, 1 | 1,384,104 | not run |

None has a counterexample. CI's 6.4 million states take 23 s on two cores. Two larger searches passed once and were too
slow to keep: the last row with a postponement (4,236,919 states), and the third with two postponements and fences asked
for ahead (4,717,619).

Each of eleven planted mistakes gives a counterexample of 1 to 10 steps. Three of them say what postponing needs:

- the notice goes behind the updates written under the fence;
- the writer raises its own start when it gives the notice;
- a grant that crosses the notice must not lower the start again, so both ends keep the maximum.

Raft, ranges, relays and collection are not in the model. The simulator has them. The late lane and reseeding have
[a second model](checking-the-late-lane.md).

## The fuzzers

| target | input | what must hold | blind inputs | guided by coverage |
| --- | --- | --- | --- | --- |
| `message` | bytes to the frame decoder | a message or an error; memory under 4 MB plus 128 times the input | 10,000,000 | 798,630 in 1 min |
| `peer` | real messages in a simulated cluster, one number changed | see below | 7,000 runs | 1,377 runs in 4 min |
| `sql` | a query string, run on a real snapshot | no panic or `XX000`; a second run does the same | 1,200,000 | 963,831 in 4 min |
| `client` | messages to the real front door, before or after login | no panic or `XX000` | 25,000 | 10,407 in 4 min |

CI runs each blind on fixed seeds, 7 s in all. `fuzz/run` guides them with libFuzzer, on stable Rust.

**What is promised of peers.** They prove the cluster's secret and are taken to be honest. Bytes that are no message
close the connection. A message that names a site that does not exist, rows that its writer does not own, or a count
that would overflow is dropped. A well-formed lie is believed, and can give wrong answers. From another site it stops no
node, except a report that this site has lost data, which is meant to. From the same site it can stop the node in one of
raft-rs's own checks, as it did in 215 of 731 runs. Damaged log entries are not fuzzed: they are trusted, as on disk.

**Found.** One bug: a `_version` of 2^64 - 1 from a peer overflowed at the holder's next write. It showed in about one
run in a thousand, so CI's 200 would miss it, and it has a test of its own. The other three targets found nothing.

**Can they fail?** Three bugs were planted by hand, and CI's seeds find each: a packet that is not checked (seed 3), an
unchecked addition in SQL (1,564), and an `unwrap` on a binary parameter (322). The last was missed at first, in 1,000
inputs. A changed byte rarely resizes a value and its length together, so a mutation was added that does.

Guidance is of little use for `peer`, at 5 runs a second against about 40 blind. Also, 37% of its runs between sites end
early, at the stop that is meant to happen.

## The review

A reading of the whole core against the two rules found no way to lose data or answer wrongly within the promised
faults. It found four things beside them. Each has a script in the simulator's `bugs.rs` that failed before its fix.

- A site's first leader, replaced before it had committed anything, stopped and told the operator to restore the disks.
- A gateway sent all that it had held during an election as one message, with no bound. Past 256 MB the sender stops.
- A log entry counted its writes but not its answers, with the same end.
- A site with *all* its disks put back to an old state reused the numbers of its stream, and holders silently dropped
  its new writes. It now stops when a holder shows that it is ahead. This is a guard and no promise: if the site commits
  past the holder's number before hearing from it, nothing shows.

**Later.** A change in timing gave the peer fuzzer's seed 98 a new meaning, and it found that a time near the largest number
overflowed the clock's next step. That sum now saturates, like the timetable's. Such a time is still believed.
