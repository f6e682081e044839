# `retire --lost` ignored the cluster file's backup

Class: loss

**How it showed.** A cut-off port saved a write and was lost. A run without `--backup` opened the copy without it, and a later run with the flag loaded nothing.

**Cause.** The command read a backup only if it was named.

**Fix.** It reads `[backup]` and its key by default, and [refuses to do without](../saved-writes-are-given-up-only-on-request.md) (`retire/backups.rs`).

**Cost.** A takeover waits for the reading, and needs the store or `--give-up-saved-writes`. The scripts that stage a first run with no backup now pass that flag.

**Test.** `tests/defects/backups/retire_ignores_configured_backup.py`.
