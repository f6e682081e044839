# A late backup outran an open copy

Class: wrong

**How it showed.** After a second loss, with the backup read only from the second run on, the heir had a slot without its booking, and no warning came.

**Cause.** The backup was read as far as the furthest survivor was thought to have got. A sealed copy hid that end, and it fell back to all that was saved.
The guess was unsound anyway: a survivor that holds only early tables is further than a late write which no copy has.

**Fix.** It is read up to the first write that an open copy lacks. The ends of whole copies come from the placement too, by lane, so a folder without notes knows them.
That deletes the guess, and the list of copies that were "left behind", with which the ids of half-loaded transactions had been put in doubt.

**Test.** `tests/defects/backups/sealed_copy_lets_backup_outrun_open_copy.py`. The report's script ran `retire` with no flag and needed the copy to open,
which [no longer happens](retire_ignores_configured_backup.md). This one gives `--give-up-saved-writes` there, and also demands the warning and the repeat's answer.
On `9dc97aed` it stages the same fault, and [fails for the same rows](../checking-restarts-and-backups.md#the-changed-tests).
