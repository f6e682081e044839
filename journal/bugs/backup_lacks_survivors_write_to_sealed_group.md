# `backup --without` lacked a survivor's acknowledged write to a sealed group

**How it showed.** A had written a group's row while it was cut off from D. The removal of B, a third member, had sealed the group when more sites were lost. The backup took D's copy, without that row, and did so again just after the heal.

**Cause.** Sealed rows were read as they were, with no read rule at all.

**Fix.** With `tidemark.without_sites`, a member keeps the read rule for each other member that is not named (`Frontier::limit_of_survivors`).

**Test.** `tests/defects/placement/backup_lacks_survivors_write_to_sealed_group.py`.

**Cost.** Such a backup fails with `55T02` while the surviving members cannot hear each other, as it does for a group that is not sealed.
