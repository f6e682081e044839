# Checking the control log, lost ports and the standby

An independent check from `7c3033ae` on, on one very busy machine. It judged answers, and took no timings.

## What it found

| bug | found by |
| --- | --- |
| [A write under `await_standby` succeeded because its standby was removed](bugs/removed_standby_confirms_write.md). | The simulator's clients, as soon as they asked for the standby. |
| [A change that was said to be refused began after the heal](bugs/refused_change_takes_effect_later.md). | Reading the driver. |
| [A leader spun behind a holder of keys](bugs/key_holder_waits_behind_older_long_runs.md). | 2 of 15,000 new seeds. [Four more](unsettled.md) are not mended. |

## Lost ports, on real processes

[`lost_ports.py`](../tests/promises/lost_ports.py) draws five ports' copies, standbys, group and settings. Beside writes, reads and migrations at every port, it kills `apply`, `--undo` and
handovers at random. One port is lost at a random step, and in two trials of three a second, at once or at a random step of the first one's retirement.

At `7bdf0b41` all 24 trials passed, 17 of them with two ports lost, and 119,000 rows were kept. So did 15 at `9eb17dcd`, and three with three nodes a port at `0c7f79e3`.
`--control` fails, as it must. No trial adds a port, and the tables are small, so a gathering is seldom caught in mid-copy.

Its first failures were its own. It misread the list of incomplete rows. And it named another heir for a port that had one already, which `retire` refuses with only "its heir is D", even if D is lost too.

## The other recorded runs

Each ran once, and none broke [a promise](../tests/promises/promises.md). Nothing ran at the full load, nor beside an upgrade or a continuous backup.

| at | runs |
| --- | --- |
| `02d1bbf9` | `carried_blocks`, `locks_storm`, `overlaps_storm`, `awaited_standby`, `mixed_lost_port`, `bench_locking` |
| `0c7f79e3` | `verify` with two lanes, and carried and reshaped; `power_soak`, `carried_power`, `woven`, `mixed_storm`, `large_writes_lost_port`, `generations_lost_port` |
| `7bdf0b41` | `verify_standbys`, `draws`, `awaited_standby`, `moved_standby`, `carried_blocks`, `locks_storm` |

That `bench_locking` counted 38 stale plans in 8,853. It counts blocks that write nothing, which may read an old copy. Whether all 38 were such blocks was not checked.

## What was read

| part | verdict |
| --- | --- |
| The control log: quorums, ballots, the watch, skipped steps, the driver, bequests | No fault but the refusal above. |
| Witnesses, intents, the end of a panel, suspension | No fault. |
| The lanes from the start | Only how a writer changes its terms was read, since the choice binds nobody. No fault. |
| The gathering by missed updates and the shelf; the format's decree; a new leader's wait for holders | No fault. |
| Packed request ids; runs ahead; turns taken by the log's thread | No fault. |
| What a continuous backup saves, when a position is complete, the choice of a point, the merge, retention and sealing | This reading found no fault, and was wrong: a second review, which ran its cases, found lost data. The calls of `object_store` were not compared with its documents. |
| The early ballot; a far `setval`; a leased COMMIT that is dated from its lease under any assurance | No fault. |
| The heir's standby is filled last | No fault in the core. Only the command begins that fill. If it is cut short after the acceptance and not run again, the standby goes on lacking the inherited rows. |
| Blocks that begin on proposed writes | No committed transaction can rest on a lost write. But a block can now be *shown* one, and learns that only at COMMIT. [The manual](../docs/hot-rows.md) says so. It is a new exception under the default settings. |

## The simulator's check of the standby

Its first form also failed for changes of the schema and for large updates. The standby has the first in the control log and the second as pieces, before its store has their rows. So it leaves those out.
Its SQL clients do not ask for the standby yet.
