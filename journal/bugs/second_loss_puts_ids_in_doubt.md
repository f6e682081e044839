# The loss of an heir put the first port's ids in doubt

**Who found it.** An independent test of receipts.

**How it showed.** P was lost to H, and H to K, each with a complete backup. K had the row, and gave the repeat `55T07`.

**Cause.** An id from a backup was confirmed only by receipts. The rows had since come from H's backup, which has none.

**Fix.** A backup adds the position of the commit to the id's provenance, and the heir confirms it if the kept copy reached that far. A continuous backup adds it while it is merged,
since its rows have no positions after that. Trusting the second backup outright would have confirmed the requests that were in doubt at H.

**Cost.** A position more for each id in a backup.

**Test.** `tests/defects/takeover/second_loss_puts_ids_in_doubt.py`, and `continuous_backup_misjudges_requests.py` beside it.
