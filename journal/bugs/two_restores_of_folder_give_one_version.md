# Two restores of one folder give the same versions

Class: wrong

**Found by:** a search for the mistake of [two_restores_give_one_version](two_restores_give_one_version.md) elsewhere.

**How it showed:** a row had one `_version` and different contents in two clusters that were restored from one `backup FOLDER`.

**Cause:** the versions are lifted by a fixed step.

**Fix:** they are also lifted by the backup's age in microseconds. The progress file keeps that, since a resumed restore knows its statements by their text.

**Cost:** it goes by the operator's clock.

**Test:** `two_restores_of_folder_give_one_version.py`.
