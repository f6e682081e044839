# A site on a disk from before an `apply` stayed on the old placement

**Who found it.** An independent attempt to break the fixes for lost sites and old disks.

**How it showed.** Its new copy gave `55T03` for good, while `status` said that all was well.

**Cause.** The control log keeps only the last step of a change that has ended, and a site took that only if it had taken an earlier one.

**Fix.** It takes the `Settled` step of any later placement. The adoption names the copies whose fills it has skipped, so no snapshot from before it is read there.
A reseed from the start waits until the holder has the writer's placement, and brings the versions that are older than the copy.

**Cost.** One optional field, in format 11. It left an eager copy [stale or empty until its reseed](rolled_back_holder_reads_stale_eager_copy.md), which was fixed later.

**Test.** `tests/defects/disks/rolled_back_holder_stays_on_old_placement.py`.
