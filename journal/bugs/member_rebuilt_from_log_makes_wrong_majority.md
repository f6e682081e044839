# A wrong leader and a member that was rebuilt from its log outvoted the sound one

**Found by** an independent attempt to break [the fix for snapshots](rebuilt_member_makes_wrong_majority.md).

**How it showed.** A value was changed in the leader's memory, and a follower was emptied. It came back with the wrong value. `check` then had the sound node rebuilt, and the next said that all agree.

**Cause.** Only a snapshot says whose copy it is. The leader sent its recent log entries from memory, where nothing checked them.

**Fix.** Each entry in memory has a checksum, which is checked before it is sent (`consensus/src/log_window.rs`). One that fails is read from disk. If it is not yet committed and synced, or is wrong there too, the node ends.
Marking a store that was replayed from empty as its leader's copy was given up on paper: a follower that only catches up gets the same entries.

**Cost.** A CRC of each entry at each member, and one more each time that it is sent from that cache. It was not measured. No format changes.

**Left.** An entry that is wrong before the leader appends it is wrong at all members. A follower that catches up with its disk intact, and the node's ending, were not run.

**Test.** The script of this name.
