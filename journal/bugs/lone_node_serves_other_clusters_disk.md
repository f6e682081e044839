# A site's only node served another cluster's disk

**How it showed.** Given the folder of a cluster that was made from the same file, it served those rows and acknowledged writes.

**Cause.** Nothing outside the folder named the cluster, and other sites stopped it only if that cluster was the older one.

**Fix.** The folder is checked against [the cluster's id](foreign_folder_takes_over_new_site.md) before it is opened. A site's
only node stops, and changes nothing.

**Test.** `another_clusters_folder_is_foreign_and_shows_nothing_once_it_is_set_aside` and
`tests/defects/disks/lone_node_serves_other_clusters_disk.py`.

**Cost.** None beyond that of the id.
