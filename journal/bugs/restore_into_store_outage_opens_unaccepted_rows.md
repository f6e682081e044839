# A restore into an outage of the store opens rows that were closed

Class: wrong

**Found by:** an independent test of backups.

**How it showed:** While the store was down, a lost port's incomplete rows were mended and accepted. The backup then caught up. A restore to before the mending exited 0 with the torn rows open to writers, and a sold slot was sold again. With no outage they stayed closed. In the same way, restores had a site that was added after their position, and lacked one that was retired after it.

**Cause:** `save_segment` in crates/archive/src/saver.rs gave a segment the company and the cluster file of the moment when it is saved. `choose` in inventory.rs took them for every position in that segment.

**Fix:** a segment also records each placement that was replaced within it, and through which position that held. Both come from the log, so a restart during the outage loses nothing. The old plan is in a change's first step. It holds through the tick of the fence, or, for a change of one step, through what the site had reached.

Two other ways failed on paper. Remembering standings in memory does not outlast a restart. The control log's decrees have no positions of their own, and old ones are abridged.

**Cost:** one more field in a segment, which older releases pass over. Their own segments keep the flaw.

**Test:** `restore_into_store_outage_opens_unaccepted_rows.py`.
