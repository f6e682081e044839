# Checking freshness as a rule, and streams on bad lines

An independent check of [the third rule](freshness-as-a-rule.md) and of [pacing](bad-lines.md), up to `97eae474`. It ran on real processes, with a debug build on three busy cores and a light load.
The promises are [P173 to P177](../tests/promises/promises.md#freshness-and-bad-lines). **It found no stale plan, no gap and no stalled copy.** It found one check that had become too loose, which is mended.

## What was tried

In `fresh_plans.py`, A's clock is a second ahead. A makes seven kinds of change, and B looks for each as soon as it is answered. Each run has all of these faults, in a random order: a leader that is killed, paused or stopped,
a whole restart, a cut link, partitions, links that are 300 or 1,100 ms slow one way, and a new copy.

| runs | looks | missed |
| --- | --- | --- |
| A lazy copy, one lane, two lanes and `"carry"`, from plain writes, blocks, writes that change nothing and `max_lag = 0` | 2,481 | 0 |
| Seven more, also from failing writes and `FOR UPDATE`. A new summary is read every 6 s, and A's leader is stopped or killed, or A restarts, just after `apply` has changed its cover. | 7,709 | 0 |
| Three in format 11 with right clocks, where two of each port's three nodes had left the real `9dc97aed` | 3,480 | 0 |
| One more with two lanes, at `97eae474` | 945 | 0 |
| Controls with `allow_stale`: a lazy copy, two lanes and `"carry"` | 385 | 264 |

The control with one lane missed none of 102. There B's copy is eager, and its fences keep it fresh by themselves. So that shape says nothing of leases.

`bad_lines.py` overlaps thin lines, slow handshakes, jitter, cuts and a holder's failovers, with 1 MiB of stream kept. Two runs, one with TLS, had no gap in 2,389 looks, and one reseed each. All copies caught up within a second.
Its control showed its planted gap. That run had 11 reseeds, and caught up too.

**Not tried:** the peak load, `"carry"` beside the earlier release or with more than three ports, repeats under request ids, `retire`, and real TCP on a bad line. `fault` delays frames inside the node, so the kernel's timeouts were only read.

## Wrong guesses from the code

| guess | why it holds |
| --- | --- |
| A new leader in format 11 forgets a summary that an older one has assured | The older one assured nothing of a late-lane table but what the log has. |
| A failing write is excused from asking about a row that it wrote | Its writes are discarded before the rule sees them. |
| An eager copy's bound is too low after a reseed | The writer's newest version includes the reseeded rows. |
| A writer's reply comes between a block's check and its list of silent writers | Both are made in one step of the leader. |
| A stream with no room never hears of a lost packet | Empty packets still go, and the gap that they show clears the window. |

## The changed tests

| test | verdict |
| --- | --- |
| The simulator's upper bound on lag | **Too loose, and mended.** It took its allowance from the node under test, so a lead of any size passed. `check_leads` now bounds that by the clocks' error and the slowest way to a writer. |
| `replaced_rows.rs`, `late_rows.rs`, and `allow_stale` in place of `late_tables` | Stricter, or the same. |
| The two scripts of long writes under `until_staged` | As strict. Only the staging is tried again, every try must commit all its writes, and no staging is a failure. |
| `a_run_that_holds_keys_...` | As strict. The first run is asserted as before, and the planted mistake must still spin. |
| Those of formats 11 and 12 | As strict. What went ran only in format 10, in which no node works now. A unit test keeps all seven cases of old cursors. |
| `a_stopped_cluster_opens_whole` | Its old cursors now end at an ALTER, before the upgrade. So one from the real `9dc97aed` was taken through `upgrade` and a crash by hand, and went on with no gap. |
| Those of bad lines | They only add. |
| `moved_cluster_never_saves_after_rehearsal`, `later_restore_has_lower_versions` | As strict. `--resume` cannot hide the first one's bug, since the script first demands the refusal that names missing writes, and not the one for a copy. |

The new bound failed twice in its first 1,000 seeds. Both were true overstatements, which err on the safe side, and it now allows for both.

- 785001100: three pings waited at a paused leader, and looked like a lead of a second.
- `--retire` 785001014: a node had started with a file that lacked the other site, so its planned round trip was zero.

## Seen, and not mended

Both cost only time, and were seen only in the simulator.

- In seed 785001444, also after `b3349b9d`, a block loses three times, starting 0.2 s after its site has restarted. Its retry's COMMIT had to wait for the next tick, which ended its lease. It has since been [traced and fixed](bugs/fence_ends_a_retrys_lease.md).
- In the script of a run that holds keys, that run is refused at its own 2 s timeout after 3 of 24 delays. They are 58 ms apart, and 230 long computations are queued beside it.
