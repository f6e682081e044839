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

Its first failures were its own. It named another heir for a port that had one already, which `retire` refuses with only "its heir is D", even if D is lost too.

## What was read

| part | verdict |
| --- | --- |
| The control log: quorums, ballots, the watch, skipped steps, the driver | No fault but the refusal above. |
| Witnesses, intents, the end of a panel, suspension | No fault. |
| The lanes from the start | Only how a writer changes its terms was read, since the choice binds nobody. No fault. |
| The gathering by missed updates and the shelf; the format's decree; a new leader's wait for holders | No fault. |
| Packed request ids; runs ahead and their chains; turns taken by the log's thread | No fault. |
| What a continuous backup saves, when a position is complete, and the merge | No fault. The choice of a point, retention, sealing and the use of `object_store` were not read. |
| Blocks that begin on proposed writes | No committed transaction can rest on a lost write. But a block can now be *shown* one, and learns that only at COMMIT. [The manual](../docs/hot-rows.md) says so. It is a new exception under the default settings. |

Bequests were not read, and only `lost_ports.py` ran them.

## The simulator's check of the standby

Its first form also failed for changes of the schema and for large updates. The standby has the first in the control log and the second as pieces, before its store has their rows. So it leaves those out.
Its SQL clients do not ask for the standby yet.
