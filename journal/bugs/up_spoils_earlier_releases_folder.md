# `up` rewrote an earlier release's cluster file before it refused the folder

**How it showed.** It said that nothing had been changed, but neither release could start the folder afterwards.

**Cause.** It knew an earlier folder only by a file without ids. The nodes found the format wrong after the file had been written.

**Fix.** Before it writes the file, `up` checks each node's identity as the node would. `up` and `deploy` also refuse a recorded
file that has no cluster id.

**Test.** `a_folder_in_format_6_is_refused_and_left_as_it_is`, `a_node_that_speaks_only_version_5_is_no_peer` and
`tests/defects/disks/up_spoils_earlier_releases_folder.py`.

**Cost.** This is where the formats are raised, once for all the fixes since a4fe59d, several of which add variants to what is
logged and sent. The folder's format goes from 6 to 7, and the peer protocol from 5 to 6 with no overlap. So there is no rolling
upgrade from a4fe59d: its folders are refused unchanged, its nodes are no peers, and its data moves by backup and restore.
