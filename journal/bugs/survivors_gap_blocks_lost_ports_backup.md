# A survivor's gap keeps `retire` from a lost port's backup

Class: loss

**Found by:** an independent test of backups.

**How it showed:** B could not reach the store for longer than its log lasted, and C was lost meanwhile. C had saved all its writes, and B later saved a new base. `retire C --backup URL` refused, and advised to let the others catch up, which cannot fill a gap. Retiring without the backup loses all of C's uncopied rows, also those from before the gap. After the same outage with no gap, the heir got them.

**Cause:** `extract_sites` in crates/tidemark/src/commands/backup/continuous/lost_port.rs needed every site's backup at the lost port's last position, and tried no other position.

**Fix:** only a survivor that can still catch up is waited for. One that has saved beyond a gap is read as far as the gap.

**Cost:** if it left a group within its gap, its last writes to that group may be missing from rows that must be accepted anyway.

**Test:** `survivors_gap_blocks_lost_ports_backup.py`.
