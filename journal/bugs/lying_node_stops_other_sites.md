# A node that had been taken over could stop other sites' nodes

**How it showed.** In a test of what one node's key allows. With TLS and `admin_sites = ["A"]`, a script with only B's folder told A's leader that B had a billion records of A's stream.
A's node logged that B "has later data from this site than its nodes have", and exited. The lie could be repeated to each new leader.

**Cause.** That report is the only way for a site to learn that [all its disks have gone back in time](rolled_back_site_splits_its_copies.md). Then it has nothing left to check the report against.

**Fix.** The site logs a secret key, which its old disks have too. Each packet, and the end of a reseed, has a *stamp*: 64 bits of an HMAC of the record's number and tenure.
The holder logs that and reports it. A claim without the right stamp is ignored, and logged once (`Outbox::is_made_up`).

A site that goes back to disks from before its key draws another, and would take an honest holder for a liar. So it demands a stamp only if it was founded with its key, or if that holder has confirmed a record that was made under it.

**What would not do.**

- The tenure alone. B knows it from record n, and record n + 5 may be of the same tenure.
- A second holder's word. It may be behind, or there may be none, and the site would go on from old disks.
- Signatures by the node's certificate. They cost far more for each packet, and end with the authority.

**Cost.** In format 11 with certificates: one event, an HMAC for each packet, and 9 bytes in each packet, ping and received stretch. Without certificates nothing changes, since anyone can pass for a member.
In an upgraded or restored cluster, and at a site that has joined, a site that has never confirmed a record under the key is still believed. A lying relay can spoil a stamp, which hides a return to old disks until the next packet.
[Another lie](lying_node_stops_new_leader.md) still stops a new leader.

**Test.** `tests/defects/security/lying_node_stops_other_sites.py`. It also shows real stamps for other records, and checks that the site still stops on an old disk. By hand, a cluster that was upgraded from d253b174 ignored the lies, and stopped on a disk from before its key. No test goes back to old disks just after a reseed.
