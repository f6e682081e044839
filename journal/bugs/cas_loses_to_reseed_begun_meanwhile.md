# A compare-and-set lost to a reseed that began during its run

**How it showed.** A long statement was told that its row was past version 1, and committed that finding. The writer was then lost, another holder's copy was kept, and the row was still at 1.

**Cause.** [The earlier fix](compare_and_set_loses_to_dropped_reseed.md) asked the run's frontier whether a reseed was under way. But the row came from the store, which had moved on.

**Fix.** `Run::may_be_dropped` believes another site's version only if the run's frontier has had it, reseed or none. Otherwise the ordinary read decides.

**Test.** `a_compare_and_set_does_not_lose_to_a_reseed_that_begins_during_its_run` in `simulator/tests/promises/reseeds.rs`, which also plants the old rule as `OverlookLaterReseed`.

**Cost.** A long run cannot miss at once on a version that arrived after it began. No format changes.
