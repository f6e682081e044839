# A lost heir's folder lacked what it had yet to load

Class: loss

**How it showed.** An heir made a backup folder while a lost port's rows were unaccepted, and was lost too. `retire --backup` with that folder accepted both, without the first port's rows.

**Cause.** The command took one folder, and passed over an owner that this has as unaccepted.

**Fix.** Such a folder is refused before any change, unless `--earlier-backup` names one from before the first loss. The two are then loaded by [the code for a continuous backup's two parts](lost_heir_keeps_out_rest_of_table.md).
A bare refusal would have left only a choice between the two ports' rows.

**Test.** `tests/defects/backups/heirs_folder_lacks_rows_yet_to_be_loaded.py`.
