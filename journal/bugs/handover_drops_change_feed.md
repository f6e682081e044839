# A handover drops the earlier change feed (open)

**How it showed.** `retire` said that nothing would be lost. A consumer that was behind then got `55T04` at the heir, for a table of which that had had no copy.

**Cause.** A fill brings rows and where their feed ends, but none of the feed's pages. The port drops its own at `settled`.

**Why it is still a bug.** P30 promises the feed for an hour, or up to its size limit, and here neither has been reached. Any new copy lacks the earlier feed (X18), but there the writer still has it. Here the last copy is erased. It is never silent, and no row or feed number is lost.

**Tried.** Only the false statement is mended: `retire` says that the feed begins anew, and that consumers should catch up first. Sending the pages has not been tried. A fill would have to carry them, and the heir to put them in front of those that it has from the stream meanwhile.

**Way around.** Let the consumers catch up, or `apply` a copy at the heir an hour before the handover.

**Test.** `tests/defects/placement/handover_drops_change_feed.py` is expected to fail. It used to accept the warning. It now wants the changes, and crashes if the warning is missing.
