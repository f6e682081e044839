# A cluster that d35c3701 had restored was accepted without its skip

**Found by** a reading of the upgrade steps.

**How it showed.** A site that was restored `--without` gave its unsaved sequence values again, if a later program accepted the rows.

**Cause.** That release left the site its blocks, and skipped values on acceptance. [The skip had been deleted](restore_without_site_repeats_sequence_value.md).

**Fix.** Nothing records which program restored a cluster, but that release's are in format 12. So acceptance skips below format 13, and `upgrade` refuses until then.

**Cost.** A backup in format 12 that this release restores gets new blocks and the needless skip. For that release's restores the skip is still its guess: half a block, and at least a million values.

**Test.** `tests/defects/recovery/earlier_restore_is_accepted_without_skip.py`.
