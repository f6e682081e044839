# Unmounted store spoils backup in silence

**Found by** an independent test of backups.

**How it showed.** The backups' folder is unmounted for a few seconds. From then on nothing new can be restored, while `status` says "All is well".

**Cause.** A write makes missing folders, so it succeeded in the bare mount point.

**Fix.** A segment counts only if it lies beside the one before. A leader goes on from before a hole, or else begins a chain with a base.

**Cost.** Two more files are opened for each segment. S3 has no bare mount point, and is not checked at each segment.

**Test.** `tests/defects/backups/unmounted_store_spoils_backup_in_silence.py`.
