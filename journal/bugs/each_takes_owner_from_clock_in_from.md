# `each` took an owner from the clock through FROM

**Found by** an independent attempt to break [an earlier fix](each_samples_by_clock_in_other_shapes.md).

**How it showed.** In 5 of 20 runs, a statement that names one owner wrote both or neither.

**Cause.** Columns were no longer followed once a query had been planned.

**Fix.** That of [the same bug](each_takes_clock_at_second_hand.md), which was found by reading at the same time.

**Test.** The script of this name.
