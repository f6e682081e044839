# An heir that died at the switch, and came back on an older disk, sold a sold slot again

**Found by** an independent test of fills and of [the fix for heirs](idle_heir_on_old_disk_sells_inherited_slots_again.md).

**How it showed.** An heir, or the last member of a group, was killed at the step `switch`, and the others settled the change. On a disk from before the change
it served without the inherited rows, and its second sale replaced the first in the holder's copy.

**Cause.** The only proof of the inheritance was a record that the site sends at `settled`. It had not lived to send it.

**Fix.** The control log is proof enough. A site that finds itself before a change that could not have been made without it stops, if that change gave it rows
to write or took a fellow writer away (`require_no_inheritance` in `core/src/leader/changing/gone_back.rs`).

**Cost.** A member of a group stops too where another member that stays has the rows.

**Test.** `tests/defects/recovery/heir_that_died_at_switch_sells_again_on_old_disk.py`.
