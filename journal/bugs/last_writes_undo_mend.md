# A lost port's last writes undo an administrator's mends

Class: loss

**Found by:** an independent test of the fix for `retire_leaves_out_saved_writes_of_cut_off_port`, which had caused it.

**How it showed:** the first `retire` had no `--backup`, or was killed before it loaded any. An administrator updated two incomplete rows at the heir.
`retire --backup URL --accept` then put one back to the lost port's value and deleted the other, without a word.

**Cause:** `tidemark.restore_writes` assumed that nobody can write closed rows. An administrator can.

**Fix:** each row is sent once, in its last version, with the position of its first write that the copy lacks. If another site has written or deleted it after that, it stays,
and the command says how many did. A deletion must be remembered for this, so a site that writes such a copy collects none until the acceptance, as during a fill.

Comparing with the row as of the cut was rejected: a port saves only its own writes, so its backup cannot tell that for a group. The feed lasts only an hour.
Refusing the whole load would lose the writes to all the other rows.

**Cost:** until the acceptance, the heir reclaims no deletions and no dropped tables. The command holds the lacking rows' keys in memory.

**Later:** a position alone does not tell a mend [if the port's clock was ahead](mend_loses_to_port_whose_clock_was_ahead.md).

**Test:** `last_writes_undo_mend.py`: an update, an insertion and a deletion, among rows with several versions in several batches. It does not wait for deletions to be collected.
