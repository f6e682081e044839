# The manual restores a node into the wrong folder

Class: promise

**Found by:** an independent test of the operator's tools.

**How it showed:** after the steps for real machines, no node started.

**Cause:** `deploy` adds the node's name to `/var/lib/tidemark`, and the manual's `restore --node` did not.

**Fix:** the manual names the folder that the node uses. The script takes it from there.

**Cost:** none.

**Test:** `tests/defects/backups/manual_restores_node_into_wrong_folder.py`.
