# One wide write starved its kind for good

**Found by** an independent test of the limits, after a review of the design.

**How it showed.** After one booking of 64 rows, bookings of one row that began with the same statement got a tenth of their share under load.

**Cause.** The first wide answer gave a statement's shape the door for wide writes, which shrank first and furthest. Nothing took that back.

**Fix.** There is [one door](../one-door.md). A kind is blamed by what it has lately asked for, and its cost is a mean of its last eight or so transactions.

**Siblings.** A shape that had once waited too long for other ports kept a second door in the same way. All roles shared a shape's door, so one role's wide writes held back another's narrow ones. A kind now has one role.

**Cost.** An answer has one more number while its leader is strained. An earlier release skips it.

**Test.** The script. It now has 1,791 and 1,838 bookings for its two crowds.
