# A port with a slow disk was left behind after two long syncs

**Seen.** `a_port_with_slow_disks_holds_up_no_other_and_all_are_well_three_seconds_after_the_cure` failed after a change of timing, with `55T02` at other ports.

**Cause.** The late clock gave up on a port that answers once its early or summary mark had stood for 850 ms. The entry that was being synced when the
disk slowed moved neither, so two syncs of 200 to 600 ms passed with no sign of life. About one pair in four takes that long.

**Fix.** Its late mark counts as a sign too, and nearly every entry of a port that writes moves that. It cannot pass the port's own early mark, so a port that is
really stuck is left behind at most a lead later.
