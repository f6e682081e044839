# An edited node count made a second leader

**How it showed.** After any `apply`, a node started with a file that listed only itself at its site. It elected itself, and
acknowledged writes that the site never had.

**Cause.** The size of the Raft group comes from the file. The folder's identity was compared with the file in full only while
both had the same placement number.

**Fix.** The number of nodes at the node's own site is compared at every start (`store/src/identity.rs`). An empty folder records
nothing, so the handshake also refuses a member of the same site whose file has another count.

**Test.** `a_site_keeps_its_number_of_nodes_whatever_the_placements_number`, `only_a_node_of_the_same_cluster_gets_in` and
`tests/defects/disks/edited_node_count_splits_site.py`.

**Cost.** A field in the handshake. A node with an empty folder whose file lists only itself calls no member, and is stopped only
by other sites, if there are any.
