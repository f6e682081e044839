# An heir on a disk from before the handover sold a sold slot again

**Found by** an independent test of the operator's tools. It came with [the fix for idle sites](idle_site_on_old_disk_stops_after_apply.md), and was never released.

**How it showed.** An heir that had written nothing since came back on its old disk, served without the inherited rows, and sold their slots again. A holder had the rows.

**Cause.** That fix judged a site by its own commits and its stream. Rows that it was filled with in order to write them are in neither, and their former writer is gone.

**Fix.** When a step makes a site a writer of an owner, or ends a fill of one that it writes, its next record counts as one that may not be lost. So it stops, as in `d35c3701`.

**Siblings.** A standby's takeover, a gathering at another heir, and a group that `apply` gives to a site. The script has all four.

**Cost.** A site that has joined a group stops too, although the other members have the rows.

**Test.** `tests/defects/recovery/idle_heir_on_old_disk_sells_inherited_slots_again.py`.
