# A request that is in a backup takes effect again at the restored cluster

**Still open.** No fix has been tried.

**How it shows.** A client repeats a payment under its request id after a backup and a restore, and pays twice (P73, X20). An upgrade takes that path.

**Cause.** A backup reads tables by SQL, and used ids are no table. Their keys have the serial number of the role, and their records have
positions, and neither is the same in the new cluster.

**What it would take.** A way to read and to write ids by the role's name, and a new part in the backup. Until then, settle unknown outcomes before the backup.

**Test.** `tests/defects/backups/request_repeats_after_restore.py`, which is expected to fail.
