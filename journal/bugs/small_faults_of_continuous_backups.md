# Small faults of continuous backups

**Found by:** a reading of the backups and the libraries.

| fault | fix | test |
| --- | --- | --- |
| `--table` refused `--without`, so one site that could not save held it back. | They go together, with a warning. While a port is away, the new table still cannot be made, like any other. | `small_faults_of_continuous_backups.py` |
| A node that died in a write left `NAME#1` in a folder, for ever. | Each pruning deletes the site's own that are an hour old. | The same |
| A restored site's nodes shared their files by hard links, so one bad sector damaged all. | Each gets its own. That takes the time and room of a copy. | The same |
| `file:///my%20backups` made a folder of that very name. | Escapes are decoded, unless that folder exists. | A unit test in `bucket.rs` |
| Under `PrivateTmp`, a backup in `/var/tmp` was deleted at each stop. | The unit no longer has it, so that folder is read-only like any other. A node uses no temporary folder. | None: it was not run under systemd |
