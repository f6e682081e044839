# A holder on an old disk keeps a lost port's saved writes out (open)

**Who found it.** An independent test of the fixes to retirements.

**How it shows.** A holder is back on a disk from before an `apply` that gave it one more copy, and the owner is lost before the reseed. `retire --backup URL` keeps its other copy as "older", and loads none of the later writes. Before [another fix](rolled_back_survivor_blocks_lost_ports_backup.md), this retirement was refused.

**Cause.** By reading, `Inbox::stream_end` [reports none of the stream](unfilled_copy_keeps_out_backup.md) for all copies, also those that are exact up to the old place.

**Why it is open.** Neither a fix nor a refusal has been tried. The copies that the old disk had should report their real end, but a `StreamEnd` has one for all.

**Test.** `tests/defects/disks/rolled_back_holder_keeps_out_saved_writes.py`, which is expected to fail.
