# A removal waited for a site that had never joined

**How it showed.** From reading, and then in the simulator. The only site that may have switched was lost while a joining site was down. The removal never began.

**Cause.** It wanted word from every other site that it had not switched, since a survivor would have taken the switch from the joining one.

**Fix.** Survivors now [defer to the coordinator](survivor_switches_beside_removal.md), so a joining site is not asked. If it has switched, it has served nobody. It takes
a later change that adds it as a new site does.

**Test.** `a_removal_that_undoes_a_change_needs_no_joining_site_and_that_site_can_join_later` in `crates/simulator/tests/promises/retirements.rs`.

**Cost.** A survivor that has accepted the switch must complete it, and the removal then waits for the joining site.
`a_removal_after_the_switch_was_proposed_waits_for_the_joining_site_and_ends_once_that_is_back` shows that.

**If that site cannot be started,** it is a second lost site, and `retire` says to name it too. `tests/defects/placement/joining_site_is_lost_too_at_switch.py` follows that advice to the end.
It fails only where fewer than half are then left, as with any two lost sites. That has no fix. The switch is proposed only while the joining site answers, so the two may have
completed the change and decided more as a majority, and the survivor cannot tell.
