# An emptied node never finds its moved peers

**Found by** an independent test of deployed clusters. After `apply` had moved the other nodes of its site, a node with a new disk and its old file never served.

**Cause.** The new addresses were only in the snapshot, which the node tried to fetch from the old ones.

**Fix.** A greeting says where its sender listens. Once a caller of the same site has proved who it is, that address is used for as long as the caller's file is of a later placement than any
that this node knows (`Directory::note_announced`). An older release skips the field.

**Limits.** The moved node must call, and must have this release. The address is left out if it would take the greeting past 255 bytes, as a very long host name can.

**Test.** `tests/defects/takeover/emptied_node_never_finds_moved_peers.py`.
