# A site on a disk from its first start took its holder for a liar

**Who found it.** An independent test of the fixes for restarts and false claims. Two of them made it together.

**How it showed.** With certificates, A's disk was copied while A waited for B's first start. After a sale, A came back on the copy, logged that B "may have been taken over", and sold the slot again.

**Cause.** A site logs its stream id at once, but [the key for its stamps](lying_node_stops_other_sites.md) only when all the sites have agreed on the format. On a disk from in between, B knew A by the right id, so A began again, drew another key, and rejected B's true stamp.

**Fix.** A site without data does not begin while another has records of its stream (`Recognition::hear`). It has no key then, so it [believes that report](holder_ignores_site_on_older_term.md) and stops.

**What would not do.** The key cannot go with the first event, where format 11 may not be in force. To demand stamps only after a holder's first confirmation would let a site that never confirms stop any other.

**Cost.** A new site that another already knows waits for a ping with that site's progress. A lying node can stop a site that has not begun, which it could already keep waiting for good.

**Test.** `tests/defects/disks/disk_from_first_start_serves_empty.py`.
