# A node that has been taken over can stop a new leader (open)

**How it shows.** Found by looking for the other places where [a peer's word ends a node](lying_node_stops_other_sites.md). B says that it knows A by a later stream id. If A's leader has heard from no honest site since it took office 2 s ago, it exits. No row is lost.

**Cause.** That is how a site learns that it has been started on an earlier cluster's disks (`Recognition::hear`).

**Why stamps do not help.** The earlier cluster's disks share no secret with the later cluster. The proof would be a signature of the stream id by a certificate of A's, which every peer keeps, and which is renewed with the authority. That is not built.
Nor does it help to believe only a site whose own id is unknown here, since the liar can give any. And a peer that had missed a renewal would have no proof, so the check would fail just when it is needed.
To go on instead would let a site of a two-site cluster take writes on the wrong disks, with no attacker at all.

**Test.** `tests/defects/security/lying_node_stops_new_leader.py`, which is expected to fail.
