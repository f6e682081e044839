# A port lost at `switch` left no way out

**How it showed.** A port died at the step `switch` of its handover. Its heir had every row, but could never write them, and `retire` and `apply` both failed.

**Cause.** `settled` needs every site, and no change could replace one that stood at `switch`.

**Fix.** The removal of a lost site may now take the place of `settled`, in any change, and at any admin site. It begins once every survivor has reported that it has switched and waits for nobody but that site. Its tick is above all their clocks, and above every version that they have of the lost site's.

**Test.** `a_site_that_is_lost_at_any_step_of_its_handover_can_be_retired` and `a_coordinator_that_is_lost_at_the_switch_can_be_retired_from_another_site` in `crates/simulator/tests/promises/retirements.rs`; `crates/tidemark/tests/interruptions.rs` on real processes.

**Cost.** A new field in pings. The change is completed, which at first [erased last copies](site_lost_at_switch_takes_dropped_copies.md).
