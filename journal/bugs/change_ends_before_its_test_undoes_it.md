# A test's change of placement could end before the test undid it

**How it showed.** On a busy machine, `a_change_that_is_cut_short_holds_nothing_up_and_is_resumed_or_undone` (`crates/tidemark/tests/sessions/placement.rs`) once failed with "the site D is missing".

**Cause.** The test healed the cut that held the change up, and only then paused another site. In between, the change could get past its switch, and then that answer is right.

**Fix.** It pauses first, so the change is held up throughout. Its assertions and limits are the same.

**Test.** With 8 s between the two commands, the old order failed in that way, and the new one passed.

**Cost.** None.
