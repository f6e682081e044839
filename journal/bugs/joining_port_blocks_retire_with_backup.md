# A joining port blocks `retire --backup URL`

Class: hang

**Found by:** an independent test of the operator's tools.

**How it showed:** B was lost at the `switch` of adding E. Every run failed with "E has saved nothing".

**Cause:** the extraction waits for each survivor's backup, and E begins one only once the change has ended.

**Fix:** during a change, a site that has never saved is not waited for.

**Cost:** as for [a survivor's gap](survivors_gap_blocks_lost_ports_backup.md), if an older site has never saved either.

**Test:** `joining_port_blocks_retire_with_backup.py`.
