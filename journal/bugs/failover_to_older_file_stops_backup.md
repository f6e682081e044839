# A failover to a node with an older file stops the backup

**Found by** a review of the design, and then an independent test.

**How it showed.** `[backup]` was added by restarting two of three nodes with a new file. Once the third led, nothing was saved, and `status` said "All is well".

**Cause.** Each node took all settings from its own file. `await_holders`, `late_tables`, `outages`, `lanes`, `fences` and `leave_behind` came the same way.

**Fix.** Those seven are the site's `Conduct`. Each leader logs it in its first entry, and takes it from the log, unless most members' files agree on another. Members tell of their files
in their heartbeats. A leader that hears of such a majority stands again, so a tenure has one conduct, and no part of the leader has to change it midway.

Two other rules failed on paper. "The last edit wins" lets a machine that is replaced from an old folder end the backup. "Only `apply` may change them" breaks the restart that the manual allows.

**Cost.** An edit counts only once most of a site's nodes have it, and may take one more election. Heartbeats carry the seven settings.
A heartbeat, `Event::Lead` and the saved state each have a new optional field. There is no gate, since a new cluster begins in the older format and would keep the bug. An older program skips
the fields and goes by its file. While it leads, so do the others, and the next leader starts from its own file.

**Test.** `tests/defects/core/failover_to_older_file_stops_backup.py`.
