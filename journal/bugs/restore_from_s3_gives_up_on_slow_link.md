# Restore from s3 gives up on slow link

**Found by** an independent test of backups.

**How it showed.** A sound backup in S3 cannot be restored over a steady link of 12 Mbit/s: each try ends after 30 s, with "nothing was restored".

**Cause.** The client's limit of 30 s ran to a body's last byte, and retries ended before it.

**Fix.** The 30 s now limit a stall, and retries go on for 60 s.

**Cost.** A store that hangs is reported after 60 s, not 30.

**Test.** `tests/defects/backups/restore_from_s3_gives_up_on_slow_link.py`.
