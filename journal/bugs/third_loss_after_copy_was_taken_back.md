# A third loss after a copy was taken back

Class: loss

This is a second case of [a third loss](third_loss_keeps_out_groups_saved_writes.md), found with its fix. The lost holder's copy had replaced the survivor's, which lost a saved write that it had had.

**Test:** `tests/defects/backups/third_loss_after_copy_was_taken_back.py`.
