# `retire` leaves out the saved writes of a port that was cut off

Class: loss

**Found by:** a review of the manual's limits.

**How it showed:** B was cut off from its holder, made a sale, saved it and was lost. After `retire --backup URL` the heir lacked the sale.

**Cause:** whole copies open to writers as soon as they are gathered. So the backup is read only as far as they go, or a request id would vouch for a row that a copy lacks.

**Fix:** in three steps.

1. Before the removal, `retire` reads the port's own writes from where the stalled copies end. If some are to copied rows, the sealing marks those owners as
   `outrun`, a state that a second loss already had. Their copies then stay closed after the gathering.
2. The gathering fixes each copy's `Cut`. The versions that it does not cover are put on top as they were stored, by `tidemark.restore_writes`. No survivor can have
   written such a row before the removal, as every write reads its row first. For a later write, see `last_writes_undo_mend.md`. The usual mending then makes the indexes, and tries the constraints.
3. Ids whose rows are now all there lose their provenance, or their repeats would get `55T07`.

Loading by SQL was rejected: swapped unique values and cascades need an order that a list of final rows does not have. So was replacing the owner's rows by
the backup's, which would undo a survivor's writes to a group, and early-lane writes that had reached the copy but not the store. A base has no deletions, so
the reading begins at one from before the cut.

**Cost:** such a retirement needs `--accept`, also where the store was only a moment ahead of the holders. It needs format 11.

**Later cases:** [two lost members](two_lost_members_lose_saved_writes.md) and [a dropped copy](dropped_copy_keeps_out_saved_writes.md). Since a later version in the copy is now left alone,
a cut need only be a lower bound. So a copy that was being reseeded (`half_reseeded_copy_keeps_out_saved_writes.py`) or filled (not tried) is continued too. One risk comes with that, by reading: a fill brings no deletions, so if the backup had
stalled before a handover began, a row that was deleted in between can come back among the incomplete rows.

**Left:** these are kept as they are, and called incomplete.

- A fork. The backup has one of the two histories, and nothing says which.
- A dropped copy to which the port had stopped sending. Its end is known as a record's number, and the backup has only positions. Replaying everything could undo deletions that the backup lacks.
- A group that has lost two writers, [and then a holder](third_loss_keeps_out_groups_saved_writes.md) after its gathering was undone.

If the first run had no `--backup`, whole copies are open already. [Rows of over 32 MiB](wide_last_write_stops_retire.md) and [deletions within a gap](pruned_backup_drops_last_deletions.md) came later.

**Test:** `retire_leaves_out_saved_writes_of_cut_off_port.py`, now with a group, deletions, a cascade, a unique index, bases during the cut, a request id, and a row mended between two runs.
`retire_leaves_lagging_copy_behind_backup.py` has the same mistake where only one holder was behind.
