# A comparison in very small steps outlasts the simulator's minute

**Open.** It costs only time, and only with a step that no real node has.

**How it shows.** Seed 97000629, at `415c2f8e`: 60 s after the heal, a site had not finished comparing its copies. With the limit raised to 600 s for one run, the seed passed every check.
Seed 98309104 fails, and passes, in the same way. The limit was left as it is.

**Cause.** A comparison asks about one stretch of a feed at a time, and each takes a round trip to the writer. That seed's stretches have three changes. A real node's have 8,192, which is no setting.

**What is left to try.** No fix was tried. Several stretches could be asked about at once.

**Test.** `known_issue_a_comparison_in_steps_of_three_changes_outlasts_a_minute` in `simulator/tests/promises/stalls.rs` asserts that it still happens, and that it does not with the usual step.
