# Work that is kept for later

Commit `9b5ccb2b` has work on top of `d253b174` that CI refused for [one unsteady test](bugs/loaded_table_stays_late.md). It is in the history, but
only its bug fixes are in the product. Its own commits are gone, so the ids that its journal names, as in [the last seeds](last-seeds.md), cannot be checked out.

| left out | its page in that commit's `journal/` |
| --- | --- |
| Streamed answers of plain queries and `COPY TO` | `streaming.md`. [Cursors and portals are here](streaming.md). |
| Windows for bulk writes | [It is here](long-scans.md). |
| Chains of runs on hot rows | `running-ahead.md` |
| Shedding of blocks that pile up | `blocks-under-overload.md` |
| A shorter watch before a retirement | none |
| Recorded checks of backups, upgrades and rotations | `checking-backups-and-upgrades.md`, `last-check.md` |

[Packs for long scans](long-scans.md), [less memory](what-is-left-of-the-cpu.md) and [shorter waits for a booking](the-slowest-bookings.md) are now in the product.
COPY's options have also since been taken from it. Those that go by columns' names now wait for format 12, since an older leader would ignore them.
So have [time zones](time-zones.md), behind the same gate.

Its `unsettled.md` has more leads than ours, and two mends of the simulator's checks (`has_suspended` and `before_fill`) are still only there.
