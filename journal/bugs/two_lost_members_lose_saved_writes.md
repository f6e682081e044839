# `retire` leaves out the saved writes of two lost members of a group

Class: loss

**Found by:** the fix of [the plain case](retire_leaves_out_saved_writes_of_cut_off_port.md), which left it.

**How it showed:** B and C were cut off from the holder of their group, wrote, saved and were lost. The heir had none of that.

**Cause:** each backup's last writes were loaded by themselves, and so only for rows with one lost writer.

**Fix:** the files are read together, from the earliest end of any copy, and each row's last version among them is sent if the copy lacks it. A version that the copy has counts too: it may be
one member's deletion of what the copy never got from the other. `tidemark.restore_writes` leaves a later version alone, which may have been sent and never saved.

**Cost:** a deletion that was sent and never saved may have been forgotten by the copy. The other member's earlier write then comes back. No survivor can have read that deletion.

**Test:** `two_lost_members_lose_saved_writes.py`.
