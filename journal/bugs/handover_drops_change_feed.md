# A handover drops the earlier change feed (still so)

**How it showed.** `retire` said that nothing would be lost. A consumer that was behind then got `55T04` at the heir, for a table of which that had had no copy.

**Cause.** A fill brings rows and where their feed ends, but none of the feed's pages.

**Fix.** Only the false statement is mended: `retire` now says that the feed begins anew, and that consumers should catch up first. The pages are still not sent.

**Test.** `tests/defects/placement/handover_drops_change_feed.py` checks the statement.

**Cost.** None.
