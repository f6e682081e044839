# After `--accept-loss`, a holder's copy had a gap

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two of a holder's three disks were lost. After the writer had restarted, exact reads at the holder gave rows 1, 2 and 4 for the owner's 2, 3 and 4.

**Cause.** The writer had trimmed what the holder once confirmed, and sent on from there.

**Fix.** That of [rolled_back_holder_skips_updates](rolled_back_holder_skips_updates.md), which the tested program did not have yet.

**Test.** `tests/defects/disks/accepted_loss_leaves_gap_in_copy.py`.
