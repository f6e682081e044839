# After a restore, a closed member's request ran again at another member

**Found by** an independent test of the fixes to recovery.

**How it showed.** A member handed over to a port outside the group. After a backup and restore, the repeat of its request leased a second box.

**Cause.** Restored ids were sought only at the group's authors and their heirs, and the new cluster did not know that the closed port had been one.

**Fix.** A site that was retired before the cluster was founded counts as a possible author of every group, so its heir's restored ids are looked at.

**Siblings.** [A member that has left by `apply`](restore_lets_former_members_request_run_again.md).

**Cost.** Only in a cluster that began with retired sites, a run with an id that uses a group's rows makes up to two more reads for each. For a day, another request under one of the heir's restored ids is refused there.

**Test.** The script of this name.
