# Checking witnesses, the standby, the short path and the planner together

This was an independent check, on real processes on one very busy machine. It judged answers, and took no timings. It added P147 to P157 to [the ledger](../tests/promises/promises.md).
It began at 10c0171c and ended at 1a7b8e11. The scripts of the four bugs of the standby pass at 4740b799, as does one more run of `carried.py --standby`. Each run was made once, and the faults are random.

## What it found

| bug | found by |
| --- | --- |
| [An answered write to a group's rows is lost under `await_standby`](bugs/awaited_group_write_is_lost.md). | Asking what the last sentence of the standby's page excuses. |
| [A node that starts on an empty disk in the last step of `retire --lost` can never start again](bugs/node_wiped_during_retirement_cannot_restart.md). Two such nodes, of two sites, left one site without a leader. | `carried_lost_port`, which therefore never reached its judge. With the fix it passed, under 125 faults. |
| A block that turned `await_standby` on at its end was told `55T05` on its repeat, while the standby lacked it. That now gets `25001`. | `awaited_standby`. The other 13 forms held. |
| An heir with no standby answered the repeat of a committed request with `55000`. It now gives the first answer. | `awaited_standby` |
| [A standby refuses its own requests during a handover](bugs/heir_refuses_its_own_requests.md). | Reading the counts of errors of a run that had passed. Its judge allows `55T03` during any fault or change. |

`draws` met [the open bug of a far `setval`](bugs/lost_far_setval_exhausts_site.md) in a milder form: another session got one `2200H` while the block was still open.

## What held

| what ran | result |
| --- | --- |
| `carried.py`, in seven runs: plain, blocks, bad disks twice, power cuts, a lost port with a standby, and the last two together | About 214,000 bookings and 43,000 reads saw just what the feeds say. Over 2,000 of those bookings read a port that was away. None used a plan whose replacement had been answered. |
| One disk of three slow by 150 ms, or hung for 5 s, and then the leader killed | No answered write was lost. The site went on beside it: with a standby, the longest gap was 1.2 s beside a follower's bad disk, and 1.8 s beside a leader's. The other run drew no hung leader, and its one longer gap was its port's retirement. |
| `mixed` twice, `woven` and `generations` under `OUTAGES=carry`; `verify` with two lanes, carried, and carried and reshaped | No anomaly. |
| `overlaps_storm`, `locks_storm`, `large_writes_power`, `mixed_lost_port`, `woven_lost_port` | Passed. |
| `bench` with three faults, in the styles `orm` and `locking`, and with request ids | The invariants held. |
| `kept_calls`: 1,657 calls after 143 changes of functions and rights | Each went by the change. |
| `planned_answers`: 9,240 statements, from two seeds | All answers were PostgreSQL's. Five more, joins with subqueries that PostgreSQL ends within 0.3 s, took over 5 s in a build for tests. |
| `spilled_answers`: 12 queries on 160,000 rows | All answers were PostgreSQL's. |

## Two false alarms

- In the styles `orm` and `locking`, `bench` reported 33 and 58 stale plans, by up to 5.8 s. It counts a block that finds its slot taken and writes nothing, and such a block may
  read an old copy during a cut. With only sales counted, a run of `orm` had none in 7,411. The report still counts both.
- The first `woven_carried` failed because `woven.py` sometimes applies `lanes = "off"`, which `"carry"` rightly refuses. `OUTAGES` now leaves such a file alone.

## Not checked

Rotation of secrets and the checks of `deploy`, several ports lost at once, `apply --undo`, followers that answer pings for their leader, and anything at the full load.
These loads are light, so a leader seldom runs ahead, and nothing counted how often the quorum was thrifty.
