# A replaced machine that comes back shuts the new one out (open)

**Who found it.** An independent reading of the manual's limits.

**How it shows.** A second after the old machine's start, the new one refuses writes, and says that its site's majority is unreachable. The site goes on with the old one, and loses nothing.
We expected the new process to end, as the manual said. It does not, since nothing reaches it any more.

**Cause.** A node sends to a peer on its newest connection, and a leader gives a member's seat to any process that asks.

**Why it is open.** The leader could refuse a process whose disk is from before the seat's holder, while that holder answers. It must not refuse it for longer, since a node on an older disk has to rejoin unaided.
But the old machine's call has by then displaced the holder's connection, so the holder seems dead. The peer port would have to keep both callers, and address messages by process. That was not built.

**Test.** `tests/defects/disks/old_machine_evicts_its_replacement.py`, which is expected to fail.
