# A group's write that `retire` had brought back ran again at another member

**Found by** an independent test of recovery.

**How it showed.** The heir had the id, and was no member.

**Cause.** The last writes come from the backup without receipts, and the id goes only to the heir.

**Fix.** A member also looks for [restored ids](restore_lets_group_request_run_again.md) at the heirs of the group's former members.

**Siblings.** Those from a folder, which are restored in the same way.

**Cost.** As there.

**Test.** The script of this name.
