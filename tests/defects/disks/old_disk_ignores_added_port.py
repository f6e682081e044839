"""A site on a disk from before a port was added drops that port's pings. It sells a slot again and runs on, beside its standby.

Class: loss
Promise: CHANGELOG.md: a restarted site "hears its holders before it serves, however old its disks are". docs/failures.md.
Cause: a node goes by the placement on its disk, although its file has a later one, and drops messages from any other site.
Right outcome: the node stops, and has sold nothing. With `control`, the disk is from after the `apply`.
"""

from _old_disk import check

check("[sites]\nA = 1\n", "A")
