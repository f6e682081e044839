# A port that was added again ran at its earlier addresses

**How it showed.** Adding a port was undone while a site was away, so that `apply` was cut short. The port was added again, and no client could reach it.

**Cause.** The first try's nodes were still running. The second try gave the port new addresses, and did not start nodes whose names had a process.

**Fix.** `apply` stops a joining node's process unless the folder lists that node at the same addresses.

**Test.** `tests/defects/placement/port_added_again_keeps_old_addresses.py`. It has three sites, since one of two [can no longer begin a change](../control-log.md) alone.

**Cost.** None known.

**Is that as strict as the first script, with two sites?** An independent reading found it so. It stages the same undo, with the first try's nodes still running, allows one `apply` where
that allowed two, and also demands that this succeeds. It waits longer, but the bug never ended by itself.
