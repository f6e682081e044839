# `backup --without` a slow port makes no backup

Class: availability

**Found by:** an independent test of [the fix that takes copies](backup_without_port_leaves_out_its_copies.md), which caused it.

**How it showed:** B's writes to a home table came 8 s late. Six attempts failed in 26 s.

**Cause:** a copy that moves while it is read spoils the attempt. The pauses in which it may reach the position are a few seconds long.

**Fix:** the last attempt leaves out the owners whose copies have moved, and the backup names them as missing. Longer pauses would only raise the delay at which it fails.
Keeping a moving copy was rejected: its later pages have writes whose request ids were not saved.

**Cost:** that backup takes about 26 s, and lacks those copies. Their writer is then still running.

**Test:** `backup_without_slow_port_fails.py`.
