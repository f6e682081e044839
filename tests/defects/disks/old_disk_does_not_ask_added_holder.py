"""A site on a disk from before `apply` gave it a holder serves at once, and sells a slot again before that holder stops it.

Class: loss
Promise: CHANGELOG.md: a restarted site "hears its holders before it serves, however old its disks are". docs/failures.md.
Cause: `Canvass::new` takes the holders from the old disk's placement.
Right outcome: the node stops, and has sold nothing. With `control`, the disk is from after the `apply`.
"""

from _old_disk import BOTH, check

check(BOTH, "B")
