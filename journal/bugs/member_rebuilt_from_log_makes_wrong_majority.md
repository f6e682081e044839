# A wrong leader and a member that was rebuilt from its log outvoted the sound one

**Found by** an independent attempt to break [the fix for snapshots](rebuilt_member_makes_wrong_majority.md).

**How it showed.** A value was changed in the leader's memory, and a follower was emptied. It came back with the wrong value. `check` then had the sound node rebuilt, and the next said that all agree.

**Cause.** Only a snapshot says whose copy it is. The leader sent its recent log entries from memory, where nothing checked them.

**Test.** The script of this name, which is expected to fail.
