# A node that has been taken over can fill its holders' memory

**Open.** [The entry on a node that lies](lying_node_stops_other_sites.md) says how it shows, why we found no sound bound, and what to do.

**Test.** `tests/defects/security/uncommitted_pieces_fill_memory.py`, which is expected to fail. About 350 pieces of 1 MiB made a node with a budget of 128 MiB grow by 400 MiB.
It is marked `race`, since a busy holder may drop the pieces.
