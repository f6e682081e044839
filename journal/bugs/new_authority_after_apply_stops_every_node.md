# The documented way to replace the authority stopped every node

**How it showed.** After an `apply`, deploying the cluster file into a new folder made all nodes refuse their data.

**Cause.** The documents said to deploy the user's own file, which has neither the ids nor the placement's number.

**Fix.** Both passages now say to deploy the operator's `resolved-cluster.toml`, and `deploy` keeps that file's ids and its
cluster id. A new folder does not know `--data-dir`, and the default would have started every node empty, so `deploy` demands the
flag for such a file.

**Test.** `tests/defects/security/new_authority_after_apply_stops_every_node.py`, and
`a_new_folder_for_a_cluster_that_exists_keeps_its_id_and_must_be_told_where_the_data_is`.

**Cost.** The user's own file now always makes a new cluster, even before any `apply`. Its nodes set the old data aside, keep it,
and wait.
