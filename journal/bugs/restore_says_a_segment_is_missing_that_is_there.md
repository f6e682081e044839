# Restore says a segment is missing that is there

**Found by** an independent test of backups.

**How it showed.** While a site saves to a folder, `restore` and `restore --check` often say that a segment is missing, although the backup is whole.

**Cause.** A folder's listing may show only the later of two files made meanwhile.

**Fix.** It is listed again, up to the first listing's last names.

**Cost.** Two listings.

**Test.** `tests/defects/backups/restore_says_a_segment_is_missing_that_is_there.py`.

**What failed.** Cutting the second listing at each folder's last name: a file that is no segment can sort last.
