# A node that has been taken over can stop other sites' nodes

**Open.**

**How it shows.** With TLS and `admin_sites = ["A"]`, a script with only B's folder told A's leader that B had a billion records of A's stream. A's node logged that B "has later data from this site than
its nodes have", and exited. It started again with all its rows. The lie can be repeated to each new leader.

The same peer can exhaust a node's memory. One message of 72 MiB, with eight million empty updates, took a node with a budget of 128 MiB to 1.7 GiB while it was decoded. A frame may have 256 MiB.

**Cause.** That report is the only way for a site to learn that [all its disks have gone back in time](rolled_back_site_splits_its_copies.md). Then it has nothing left to check the report against.
And a peer's message is bounded by its bytes, not by the memory that it decodes to.

**Why it is not fixed.** We found no change that helps.

- To wait for a second holder's word would let a site with one holder go on from old disks, and reuse positions. That is lost data, for a fault that needs no attacker.
- To stall instead of exiting leaves the site as unavailable, and such a node can already stall others with false marks or fences.
- A smaller frame between sites would refuse large changes of the schema, and the pieces of a large update can fill the memory just as well.

A writer that signed its stream's numbers could tell the lie from the truth. That is a new protocol, and was not attempted.

**Test.** `tests/defects/security/lying_node_stops_other_sites.py`, which is expected to fail. It shows the exit.

**Until then.** It needs a node's key and the node secret. [Shut the key out](../../docs/deploying.md#who-can-do-what), or close the peer ports to that machine, and restart the nodes.
