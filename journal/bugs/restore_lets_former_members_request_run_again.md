# After a restore, a former member's request ran again at another member

**Found by** a search for siblings of [the closed member's case](restore_lets_closed_members_request_run_again.md).

**How it showed.** A port wrote a group's rows, and left the group by `apply`. The cluster was backed up and restored, and the repeat at a remaining member ran.

**Cause.** A restored id does not say where it wrote, and the new cluster did not know the group's former members.

**Fix.** A former member's ids come with one more, which names the group (`Placement::former_members_id`). A folder gets it from the old cluster's lineage, and a
continuous restore from where the ids say that they wrote. Its receipt is at every site, like any restored id's. A run that uses the group's rows looks for it, and then among that site's restored ids.
So no format changes, and it passes through later backups and expires like the ids that it speaks of.

Looking at every site's restored ids was given up. It would refuse a request for the id that an unrelated port had used.

**Siblings.** A group that has one member left, a continuous backup, and a second restore. A folder that an earlier release has made lacks the mark, so its repeats are safe only at the same port.

**Cost.** A run with an id that uses a group's rows makes one more read, from the cache, for each site whose receipts every site holds. For a day, another request under one of the former member's restored ids is refused there.

**Test.** The script of this name.
