# An heir on a disk from earlier in the same change sold a sold slot again

**Found by** an independent test of [the fix for an heir that died at the switch](heir_that_died_at_switch_sells_again_on_old_disk.md).

**How it showed.** An heir, or the last member of a group, died at `fence`, and came back on a disk that was copied at `announce` or `fill`. It took the switch
without the later sales, and its second sale replaced the first at the holder.

**Cause.** A site at any step of a change may take that change's latest. It was judged to have gone back only if it had skipped a switch.

**Fix.** A switch is issued only once every site has reported the fence just before it. A site that is further back than that has lost its disks, and stops if it
inherits rows (`has_lost_its_fence` in `core/src/leader/changing/gone_back.rs`). Steps are compared by their serials, so an earlier fence that was given up does not count.

**Left.** Not tried: a site that only gains copies and goes back in this way, and a disk from the last fence itself, before the heir was ready.

**Cost.** None, on present disks.

**Test.** `tests/defects/recovery/heir_on_disk_from_during_change_sells_again.py`.
