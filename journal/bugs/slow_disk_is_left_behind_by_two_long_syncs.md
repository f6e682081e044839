# A port with a slow disk was left behind after two long syncs

**Seen.** `a_port_with_slow_disks_holds_up_no_other_and_all_are_well_three_seconds_after_the_cure` failed after a change of timing, with `55T02` at other ports.

**Cause.** The late clock gave up on a port that answers once its early or summary mark had stood for 850 ms. The entry that was being synced when the
disk slowed moved neither, so two syncs of 200 to 600 ms passed with no sign of life. About one pair in four takes that long.

**Fix.** Its late mark and any new record in its stream count as signs too. Nearly every entry moves one of them. The late mark alone was not enough, since
that entry held only a notice. If a port makes records while its marks stand, it is left behind once it trails by 2 s. One that is
cut off or stopped is left behind as soon as before.
