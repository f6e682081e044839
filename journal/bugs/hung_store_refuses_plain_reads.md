# A node whose store hung refused plain reads

**Found by** reading, as a sibling of [the full disk](full_disk_refuses_plain_reads.md), whose cause and fix it shares.

**How it showed.** With the store's files hung and the log sound, d35c3701 gave `55T02` after 2 s. Under a heavy load it did not, since the node then soon stopped applying.

**Test.** The script of this name. Every read is answered, the longest in 10 ms, and the node catches up afterwards.
