# A lost heir's progress blocks the next load

Class: hang

**Found by:** an independent test of the operator's tools.

**How it showed:** C was lost before it had saved the rows of B that it had loaded. Every later run failed with "have changed or moved since".

**Cause:** the progress file had batches for a site that was gone.

**Fix:** rows whose heir is lost [get a progress file of their own](lost_heir_keeps_out_rest_of_table.md), and the first file's batches for that heir are passed over.

**Cost:** none.

**Test:** `tests/defects/backups/lost_heirs_progress_blocks_reload.py`.
