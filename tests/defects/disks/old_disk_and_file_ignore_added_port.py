"""A site whose disk and cluster file are both from before a port was added sells a slot again, and runs on beside that port.

Class: loss
Promise: docs/failures.md: a site that has restarted as a whole stops if another shows that it once had more.
Cause: nothing on the machine names the port, so it is neither called nor let in.
Right outcome: the node stops, and has sold nothing.
"""

from _old_disk import check

check("[sites]\nA = 1\n", "A", has_old_file=True)
