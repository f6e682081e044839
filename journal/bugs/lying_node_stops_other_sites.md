# A node that has been taken over can stop other sites' nodes

**Not fixed: [a stated limit](../limits-of-the-design.md).** No document has promised otherwise: `guarantees.md` said at `a4fe59d` that a node that lies is believed.

**How it shows.** With TLS and `admin_sites = ["A"]`, a script with only B's folder told A's leader that B had a billion records of A's stream. A's node logged that B "has later data from this site than
its nodes have", and exited. It started again with all its rows. The lie can be repeated to each new leader.

The same peer can fill the memory of a site that holds its rows, with pieces of large updates that it never commits. 600 pieces of 1 MiB took a node with a budget of 128 MiB to 680 MiB.
Pieces are stored too, so a restart did not free it. That [one message](one_peer_message_fills_memory.md) could do as much is fixed.

**Cause.** That report is the only way for a site to learn that [all its disks have gone back in time](rolled_back_site_splits_its_copies.md). Then it has nothing left to check the report against.
And a holder must keep a writer's pieces until it hears what has become of them.

**Why the false claim cannot be cured without signing.** Take two histories. In the first, A's disks go back to record n, and an honest B reports record n + 5. In the second, A has never got past n,
and B sends the same bytes. A's disks and all that it hears can be the same in both, so A does the same in both. In the first it must not go on, or it uses numbers and positions again. So it does not go on in the second either.

The two differ only if the honest report has something that B could not have made up, and that A can check from an old disk. That is a signature or a MAC of A's over the record's number.

- The tenure is not that. B knows it from record n, and record n + 5 may be of the same tenure.
- Other holders cannot refute the report. They may be behind, or there may be none. To wait for a second one's word would let a site go on from old disks, which loses data with no attacker at all.
- To stall instead of exiting leaves the site as unavailable.

With signing, every packet, relay and holder's log would carry the proof. Holders have none for the records that they have now, and a liar would claim one of those. To ignore such claims would blind
a site that goes back to a disk from before the upgrade. And the liar could still stall the site with false marks or fences, and fill its memory. So we left the detection as it is.

**Why the pieces have no bound.** The commit comes after the pieces, in the same stream. So a holder that refused an honest writer's pieces would never get further. Such a writer may have several large
transactions open, each as large as its own budget allows, which the holder is not told. A bound that is safe for that protects nothing.

**Test.** `tests/defects/security/lying_node_stops_other_sites.py`, which tests the limit as it is stated. It shows the exit, and `uncommitted_pieces_fill_memory.py` the pieces.

**Until then.** It needs a node's key and the node secret. [Shut the key out](../../docs/security.md), or close the peer ports to that machine, and restart the nodes.
A node that has stored such pieces needs the memory for them when it starts.
