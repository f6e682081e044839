# An id from an earlier restore was confirmed beside a copy that lacked its row

**Found by** an independent test of recovery.

**How it showed.** The copy had yet to get the restored rows when its owner was lost.

**Cause.** A restored id did not say where or when it wrote, and was taken to be covered by every copy.

**Fix.** An id is restored after its rows. So a folder's backup now gives it that position, and all that its site can write, and the heir judges it like any other.

**Siblings.** An id that an heir has settled is treated alike. The copies of a cluster that was restored from a continuous backup begin with all its rows.

**Cost.** A few more bytes for each such id in a backup. It is in doubt if any copy ends before it, even one that it did not write.

**Test.** The script of this name. `restored_ids_are_put_in_doubt` shows that whole copies still confirm it.
