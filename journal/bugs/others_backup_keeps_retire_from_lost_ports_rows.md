# A flaw elsewhere in the backup kept `retire` from a lost port's rows

Class: loss

**Found by** an independent test of the operator's tools.

**How it showed.** `retire C --backup URL` refused for good if a survivor's backup had a gap at C's end, or if the newest base had a damaged part.

**Cause.** It needed every survivor's updates through C's position, and never took an earlier base.

**Fix.** `Inventory::salvage` reads a survivor with a gap as far as it goes, and chooses among bases as a restore does.

**Cost.** The bases are read once more.

**Test.** `survivors_gap_blocks_lost_ports_backup.py` and `damaged_base_blocks_restore_from_sound_one.py` in `tests/defects/backups`.
