# One old copy kept `retire` from loading what a lost port had saved

**How it showed.** In a trial of `tests/promises/saved_ports.py`, a port was lost while a group of its was sealed by an earlier loss. The command warned that it would load only what was "up to 1970", and did so.

**Cause.** The backup was used only up to the oldest of the tables' best copies. A sealed copy is complete through nothing. A report copy at a holder that had been away for a day would have cost a day.

**Fix.** It is used as far as the port's stream got at any survivor, which is where the tables that count as whole end. An older copy is named as incomplete anyway.

**Test.** `tests/defects/backups/one_old_copy_holds_back_the_backup.py`.
