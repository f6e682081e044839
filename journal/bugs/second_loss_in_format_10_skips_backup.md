# Before `upgrade`, a second loss skips the first port's backup

Class: loss

**Found by:** a reading of [the fix in format 11](second_loss_drops_first_ports_backup.md).

**How it showed:** B's tables opened empty although `--backup` was given, and its request was confirmed.

**Cause:** only the lineage of format 11 remembers which rows of an earlier loss had no copy.

**Fix:** the run that removes the second port still sees that, and notes it in the operator's folder (`retire/gathered.rs`). The note lists the removed sites, so that one which has missed a removal is not believed.
An empty table cannot tell: its copy may have been emptied after the backup.

**Cost:** in that format the load must be run from that folder. Any other is refused, and accepts nothing.

**Test:** `tests/defects/backups/second_loss_in_format_10_skips_backup.py`.
