# A URL after a folder loads rows without their ids

Class: wrong

**Found by:** an independent test of the operator's tools.

**How it showed:** the first run of `retire` had a backup's folder, and a later one the URL. A repeat paid twice.

**Cause:** a run with a folder did not note where the copies end, and without that note no id was extracted.

**Fix:** every run notes it. Without a note, format 11 now loads the ids all the same, and leaves in doubt those that wrote to a copy which is open.

**Cost:** none.

**Test:** `url_after_folder_loads_rows_without_ids.py`. No test removes the note.
