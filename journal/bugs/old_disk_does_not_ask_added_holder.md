# A site on old disks did not ask a holder that it had been given since

**Who found it.** An independent test of the operator's tools.

**How it showed.** A's only disk was from before an `apply` made B its standby. A sold a slot again, and only then stopped.

**Cause.** It took its holders from the placement on that disk.

**Fix.** It asks every site (`leader/streams/canvass.rs`). The holders in its cluster file would not do, since a node needs no new file after `apply`.

**Cost.** A site that restarts as a whole connects to all others, and waits for the furthest. Any that is down delays it by 0.9 s and five round trips, where only a holder did.

**Test.** `tests/defects/disks/old_disk_does_not_ask_added_holder.py`.
