# A lost heir keeps out the rest of a table

Class: loss

**Found by:** a reading of [the fix for a second loss](second_loss_drops_first_ports_backup.md).

**How it showed:** the heir had loaded four of six rows when it was lost. The next heir never got the rest.

**Cause:** a table came from the first port's backup only if the heir's had none of its rows.

**Fix:** the heir's backup has a batch's request id exactly if it has what became of those rows. Every other row is loaded again, unless that backup has its key (`retire/lost_heirs.rs`).
A batch that was loaded a day before the backup ends counts as saved, since its id has expired. Comparing keys alone would bring back what an administrator had deleted.

**Cost:** the command holds the keys of one table of the heir's backup in memory.

A folder that the heir has made [needs the earlier one too](heirs_folder_lacks_rows_yet_to_be_loaded.md).

**Test:** `tests/defects/backups/lost_heir_keeps_out_rest_of_table.py`.
