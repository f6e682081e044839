# A proof outlasted a rename of the labels

**Found by** an independent test of changes to types.

**How it showed.** Another session renamed labels between `ADD CHECK` and its COMMIT, and the CHECK was made over rows that broke it.

**Cause.** A statement was matched with its trial by text alone.

**Fix** and **Siblings.** As in [constraint_is_proved_under_old_labels](constraint_is_proved_under_old_labels.md): the rename ends the trial.

**Cost.** The open migration is proved again, or fails.

**Test.** The script.
