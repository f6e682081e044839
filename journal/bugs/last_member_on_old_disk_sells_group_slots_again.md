# A group's last member on an older disk sold a sold slot again

**Found by** an independent test of [the fix for heirs](idle_heir_on_old_disk_sells_inherited_slots_again.md), which had missed it. It was never released.

**How it showed.** The other member sold a slot, and was then taken out of the group or retired. The one that was left came back on a disk from before the sale, and served.

**Cause.** That fix counted only owners that a site had not written before. This site had, but the member that would have sent the rows again was gone.

**Fix.** Any change in who writes an owner counts, for every site that then writes it.

**Siblings.** Rows that a site only holds are sent again by whoever writes them now.

**Cost.** Every member that goes back across a change of its group's members stops, as in `d35c3701`.

**Test.** `tests/defects/recovery/last_member_on_old_disk_sells_group_slots_again.py`.
