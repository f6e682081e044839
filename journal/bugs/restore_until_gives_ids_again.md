# A restore to an earlier point gives ids again

Class: wrong

**Found by:** an independent test of backups.

**How it showed:** After `restore URL --until`, a sequence gave booking numbers that customers already held, although the backup recorded those draws.

**Cause:** Counters are rows, and were restored as of the position.

**Fix:** The restore reads on to the end of every chain, and moves each counter past the furthest value that it finds. The newest state alone would not do, since the mistake to undo is often a DROP TABLE that took the sequence along. The sequence also gets the blocks that a later `setval` gave out, or a site would be left without values. A site that joined later leaves its counter to the next that gets its id. `--write-cluster` records the last objects, so that nodes agree while the old cluster goes on saving.

**Cost:** A restore reads all later segments, and the first base after each later gap. A damaged one is passed over with a warning. Draws after a later restart from the beginning have other counters, and are not passed.

**Test:** `restore_until_gives_ids_again.py`.
