# A restored request ran again at an heir

**Who found it.** The author of receipts, by reading.

**How it showed.** A port was lost after a restore, with no standby or backup. Its heir had the restored sale, and the repeat sold again.

**Cause.** A restore gave the holders the rows, but no receipts.

**Fix.** Each restored id leaves a bare receipt with its site's home rows, which every site holds. An heir that has only that gives `55T07`. It names no parts: a new cluster numbers them otherwise, and older backups have none.

**Cost.** Every site keeps the key of every restored id for 24 hours, also of those that `retire --backup` loads. A restored request gets `55T07` at such an heir even if all its rows were kept, or none.

**Test.** `tests/defects/takeover/restored_request_repeats_at_heir.py`, and `continuous_backup_misjudges_requests.py` beside it.
