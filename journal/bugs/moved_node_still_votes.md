# A node that had been moved still voted at its old address

**How it showed.** After `apply` gave a node a new address, the process at the old one helped to acknowledge a write, which was
then lost.

**Cause.** As in [replaced_machine_still_votes](replaced_machine_still_votes.md): two processes counted as one member.

**Fix.** The same. Only the process that was admitted last is counted.

**Test.** The same, and `tests/defects/disks/moved_node_still_votes.py`.

**Cost.** The same.
