# A node saved to its own disk while the mount was absent

Class: loss

**How it showed.** After a restart without the mount, the site began a new chain in the bare mount point. `status` showed a sound backup.

**Cause.** A missing `head` was taken for a site that has never saved.

**Fix.** A data folder notes the URL at which its site has saved, as leader or follower. A leader that then finds nothing in a folder saves nothing, says so, and keeps
its log, until the mount is back or `tidemark backup --resume`. An emptied S3 bucket is no bare mount point, so there it counts a gap and begins anew.
A new node has no note. It makes one if, as a follower, it finds no `head` for 10 s, since a leader writes that at once.
At first followers looked only every 5 s, and the test failed when one of them led after an early restart. Until it has a note, a node now looks every second, and as it stops.

**Left.** Nothing tells a site's very first save, or a new node that leads within 10 s, that the folder is not the share. Comparing devices was rejected, since one machine's cluster rightly saves to its own disk.

**Test.** `tests/defects/backups/backup_goes_to_local_disk_when_mount_is_absent.py`.
