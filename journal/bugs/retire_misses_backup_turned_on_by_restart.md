# `retire` overlooked a backup that a restart had turned on

**Found by** an independent test of backups.

**How it showed.** A saved write was dropped, and the backup was never mentioned.

**Cause.** The command took `[backup]` from the operator's folder alone, and a restart changes it without raising the placement's number.

**Fix.** It asks every surviving node where it saves, and refuses if that is not the folder's place, unless it is given a URL or `--give-up-saved-writes`.

**Siblings.** A backup that a restart has moved elsewhere was read at its old place. That is refused too. If only the lost port's file had the section, nobody can tell.

**Cost.** None.

**Test.** `tests/defects/recovery/retire_misses_backup_turned_on_by_restart.py`, and `tests/defects/recovery/port_that_may_run_is_given_up_without_consent.py`.
