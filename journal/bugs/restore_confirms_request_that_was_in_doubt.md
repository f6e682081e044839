# A restore confirms a request that was in doubt at an heir

Class: wrong

**Found by:** a reading of the request ids.

**How it showed:** Half of a lost port's request was at its heir, which said `55T07`. After either kind of restore of the heir's backup, the repeat got its first answer.

**Cause:** the heir judges by the id's provenance, the cuts and the receipts. A restore has neither of the last two, and dropped the first.

**Fix:** after the gathering, `retire` marks the ids that some kept copy does not cover. A restore turns that mark into a doubt for good.

**Cost:** a new optional field in the provenance, which only format 11 has. A request that only its receipts had confirmed is in doubt after a restore. The mark needs a run with `--backup` after the gathering.

**Test:** `restore_confirms_request_that_was_in_doubt.py`.
