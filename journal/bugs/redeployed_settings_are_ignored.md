# Redeployed settings were ignored

**How it showed.** After an `apply` from a folder away from the authority, `deploy` wrote files with the old placement number. Nodes restarted with narrower `admin_sites` passed over them in silence.

**Cause.** A node ignores a file that is older than the last change, and could not tell an old file from an edited one.

**Fix.** A node notes a digest of the settings and addresses that it starts with (`server/src/file_edits.rs`). It refuses to start on an older file that has been edited since, unless that matches what is in force, and says what to do. A file that it has started with before is never refused.

**Test.** `tests/defects/security/redeployed_settings_are_ignored.py`.

**Cost.** One small file in the data folder. A node with such a file stays down until it gets the old file or a current one. A node with an empty data folder cannot tell.
