# Another cluster can take a restored cluster's ports

Class: promise

**Found by:** an independent test of backups, and then by two crashes of defect scripts.

**How it showed:** `up` once exited 1 on a folder from `restore URL --no-start`. Two scripts that take those steps each crashed once on a busy machine. No output was at hand, and six more runs of each passed, so this cause is inferred.

**Cause:** a block of ports is held by a socket until a link to the cluster's file claims it. `make_folder` closed the socket before it wrote and synced that file, so the link dangled and another `up` could take the block.

**Fix:** it keeps the socket until the file is there, as `up` and `apply` do.

**Test:** none hits the window. The scripts now print what `up` says, wait for states in the place of sleeps, and swap a store's folder in one step.
