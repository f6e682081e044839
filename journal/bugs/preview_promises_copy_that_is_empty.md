# The preview of a retirement promises a copy that is empty (open)

**Who found it.** An independent test of the fixes to retirements.

**How it shows.** It says that a holder has an older copy. After the removal, all those rows are said to be lost.

**Cause.** `StreamEnd::unfilled` is [set only at the removal](unfilled_copy_keeps_out_backup.md).

**Why it is open.** No fix has been tried. The status could give `LostRows::unfilled` to the preview.

**Test.** `tests/defects/disks/preview_promises_copy_that_is_empty.py`, which is expected to fail.
