# An earlier cluster's folder took over a new site

**How it showed.** One machine of a new site still had an old folder. The whole site served that cluster's rows, and accepted its
administrator's login.

**Cause.** Only the data folder said which cluster a node belonged to, and the two empty nodes were taken for replaced disks.

**Fix.** `up` and `deploy` draw an id, and write it as `cluster` under `[ids]`. Each folder records it. A folder with another id
is set aside before it is opened, is kept, and counts as an empty disk. If most nodes had one and nobody has any data, the file is
more likely wrong than the disks, so the site waits. The id is not derived from the keys, which can therefore still be replaced.

**Test.** `another_clusters_folder_is_foreign_and_shows_nothing_once_it_is_set_aside`,
`a_folder_that_names_another_cluster_counts_as_empty_unless_most_do` and
`tests/defects/disks/foreign_folder_takes_over_new_site.py`.

**Cost.** A new key in the cluster file, and [a new format](up_spoils_earlier_releases_folder.md). A file that was written by hand
without `cluster` has only the earlier protection.
