# A lost member's deletion stops all inserts, if it is the table's first

**Open.** It is what is left of [this bug](lost_members_deletion_stops_all_inserts.md), and was found while fixing that.

**Why no fix is possible.** The manual says that a new row starts at 1 if nothing was ever deleted, and otherwise above all that was. The survivor cannot know whether the lost member committed, and no number is right in both cases.
So the insert is refused, with no effect.

**Test.** The script of this name, which is expected to fail.
