# A site with an old disk and an old file ignores a port that has been added since

**Who found it.** Reading the fix of [the same case with a new file](old_disk_ignores_added_port.md).

**How it showed.** A's only disk and its cluster file were from before B was added. A sold a slot again, and ran on. It takes a site in whose reach is no port that it knows of and that has more of its stream.

**Cause.** Nothing on A's machine has B's name or address. A cannot call it, and the handshake turns B's calls away.

**Fix.** None. Until B calls, A cannot tell this from a cluster that never grew, and B's call may come any time later. So no wait rules the sale out. A could stop afterwards, but only on the word of a
node that it cannot name, and whose call looks like that of a port that is about to join. That was not tried. Give the nodes the new file after adding a port.

**Test.** `tests/defects/disks/old_disk_and_file_ignore_added_port.py`.
