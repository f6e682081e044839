# One disk of a later cluster kept a restarted site down

**How it showed.** One node of three had a newer cluster's folder when the whole site started. The two sound nodes never served.

**Cause.** By the disks alone, that is the same as two folders of an earlier cluster beside one sound node.

**Fix.** The node knows the folder for foreign by [the cluster's id](foreign_folder_takes_over_new_site.md), sets it aside, and
reports an empty disk. Two such folders beside one sound node make the site wait.

**Test.** `a_folder_that_names_another_cluster_counts_as_empty_unless_most_do` and
`tests/defects/disks/one_later_foreign_disk_stops_site.py`.

**Cost.** None beyond that of the id.
