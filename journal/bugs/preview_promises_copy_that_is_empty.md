# The preview of a retirement promised a copy that was empty

**Who found it.** An independent test of the fixes to retirements.

**How it showed.** It said that a holder had an older copy. After the removal, all those rows were said to be lost.

**Cause.** `StreamEnd::unfilled` is [set only at the removal](unfilled_copy_keeps_out_backup.md).

**Fix.** The status lists such copies, and the preview works out from that what the removal will set.

**Test.** `tests/defects/disks/preview_promises_copy_that_is_empty.py`.
