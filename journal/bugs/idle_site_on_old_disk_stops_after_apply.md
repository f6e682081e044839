# A site that had lost nothing stopped for good on a disk from before an `apply`

**Found by** an independent test of old disks.

**How it showed.** A group's member that had never written said that a holder "has later data", and advised its own retirement.

**Cause.** A change of placement puts records with no rows into a stream, and any record that a site lacked counted as lost data.

**Fix.** While its last records are of that kind, a writer's packets say so, with its last other record and its last commit (`Idle`). A holder repeats that. A site that has both adds empty records until its
stream has passed the holder's, and then reseeds it. It begins with format 13.

**Siblings.** A lost grant, receipt or commit still stops the site. So does a call from a port that was added after the disk was copied.
A lost commit that had no holder stops it only if it came before the `apply`. No packet tells of a later one, so that loss goes unnoticed, as it does without an `apply`.

**Cost.** Those holders are reseeded, so their reads of that site's rows stand still for about 4 s.

**Test.** `tests/defects/recovery/idle_site_on_old_disk_stops_after_apply.py`.
