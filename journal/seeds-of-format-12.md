# New seeds on format 12

**The aim** was 20,000 new seeds with bad lines and 20,000 of the other kinds, all on the last code. **The first ran, and 17,550 of the second.** Of those, 9,620 and 9,750 were at `0ccc6dbd`, and [the rest](#at-the-last-commit) at `b07c0c0c`.
Later commits change nothing that the simulator runs. Another 24,874 ran in the hour before, on five commits from `a395f9a8` to `9543d4ef`.

Of the 45,204 in this table, 29 failed. **None lost a write or broke the serial order.** To see one again, run `simulate FLAGS --seed N --trace debug` at its commit.

| kind | before: seeds | failed | at `0ccc6dbd`: seeds | failed |
| --- | --- | --- | --- | --- |
| `--lines` | 6,600 | 1 | 9,620 | 1 |
| `--counters` | 4,400 | 6 | 1,700 | |
| `--forward` | 4,400 | 6 | 1,700 | 2 |
| plain | 1,320 | 2 | 960 | |
| `--carry` | 1,320 | 1 | 1,060 | |
| `--upgrade` | 880 | | 540 | 1 |
| `--mixed` | 880 | 4 | 480 | |
| `--mixed --unique` | 660 | 2 | 440 | |
| `--sql`, `--disks`, `--schema` | 660 each | 0, 1, 1 | 400 each | |
| `--reshape`, `--retire`, `--even` | 660 each | | 440 each | |
| `--reshape --retire` | 440 | | 340 | |
| `--world` | 14 | | 10 | |
| Six kinds, with debug assertions | | | 960 | 1 |

**What they do not show.** All but those 960 ran in a release build, without the core's debug assertions. The simulator has no door and no dialing. And the random seeds hardly use windows:
several changes to those left the traces of 260 fixed seeds with SQL clients exactly as they were. Only scripts guard them.

## Mended

| seed | commit | cause |
| --- | --- | --- |
| `--lines` 1100096415 | `a395f9a8` | [A leader spun](bugs/hasty_lockers_spin_in_a_circle.md), while two lockers took turns at losing a circle. |
| 1100005418 | `a395f9a8` | [`42501` for a block whose owner had been removed](bugs/removed_owner_refuses_block_for_good.md). |
| 1100130214 | `4e4dea7e` | [`55T03` just as a copy was dropped](bugs/write_is_refused_as_copy_is_dropped.md). |
| `--forward` 1100056007 | `a395f9a8` | The check [forgot a row](bugs/check_forgets_orphan_that_an_earlier_copy_showed.md). |
| `--counters` 1100023219 | `a395f9a8` | The check's. Two attempts overlapped, and wrote back different numbers, so the later rightly got `55T06`. That now passes only if the earlier committed after the later began, and their numbers differ. |

## A third try that loses: 14 seeds

This is half of all failures. It costs another try. In each, the first two tries lost at their `FOR UPDATE`, so no rehearsal came to the block's writes.

In `--counters` 1100027606 at `a395f9a8`, the third COMMIT also inserts into an early table that no other site holds. With two lanes that needs a fence, which the lease lacks, and waiting for one ends a lease.
Twelve more have that shape, and their fences were not looked at. At `0ccc6dbd` they are `--forward` 1200096201 and `--upgrade` 1200148600.
In `--forward` 1100004414 the locked row did not exist until the second try had run, so the third had to queue again.

[An older guess](last-seeds.md), that the rule of freshness asks less of a lease than of its COMMIT, was tried at last. It changed nothing in that seed, and is probably wrong for 970002298 too.

The manual says that a retry can lose on rows that no earlier try came to. The check was left as it is, since the weakness is real. A cure would fence the private tables that a site's late transactions usually write,
which holds up their early writers for a lead. That was not tried.

## The other ten

| seed | commit | what is known |
| --- | --- | --- |
| `--lines` 1200152407 | `0ccc6dbd` | A plain read of a group's rows was made to wait, while its three writers reseeded each other several times a second. It looks like [970001908](last-seeds.md). [Mended](bugs/read_waits_for_gap_at_prepared_request_id.md). |
| `--forward` 1200068618 | `0ccc6dbd` | A request wrote B's rows and a group's that B could not write just then. No site could run it. It got `55T03`, where the check wants `42501`. |
| 1300000609 | `0ccc6dbd` | A write took 4.17 s with a limit of 4, beside a cut, slow disks and a change of placement. It committed after 3.2 s. What held its answer was not traced. |
| `--mixed` 1100133209 | `4e4dea7e` | A read got `42P01` at a node that had been cut off since before the table was made. A node tries to catch up for a moment, and then goes by its old view. The check allows no such answer. |
| `--mixed --unique` 1100131619, `--counters` 1100136616 | `4e4dea7e` | An entry of 5 or 6 kB passed its shrunken bound. A change of the schema is logged whole, as prepared, adopted and published. |
| `--mixed` 1100185012, `--mixed --unique` 1100200212 | `4e4dea7e` | The same complaint, the second as a paused leader resumed. Their entries were not opened. |
| `--carry` 1100142608 | `4e4dea7e` | After a minute with no fault, two standing fences trailed the time by 61 ms. **Not traced.** |
| `--disks` 1100237284 | `9543d4ef` | One more holder that never catches up, with [the same tiny packets](last-seeds.md). [Mended](bugs/reseed_waits_after_each_backlog.md), by another seed of that kind. |

## At the last commit

A release build of `b07c0c0c` ran 10,400 more with `--lines`, from 1500000000, and all passed. So did 1,200 each of the plain kind, `--carry`, `--counters` and `--forward`, and 600 each of `--retire`, `--even`, `--upgrade` and `--mixed`.
One of 600 with `--reshape` failed. In 1600060048 a refusal took 6.36 s, with a limit of 6. **It is not traced.**
