# The acceptance that `retire` advises leaves out `--backup`

Class: promise

**Found by:** an independent test of backups.

**How it showed:** the advised command called rows lost that the run before had loaded.

**Cause:** the advice repeated only the sites and heirs. Step 5 of docs/lost-port.md has the backup too.

**Fix:** it repeats `--backup`, `--key-file` and `--other-cluster`.

**Cost:** none.

**Test:** `retire_leaves_out_saved_writes_of_cut_off_port.py`.
