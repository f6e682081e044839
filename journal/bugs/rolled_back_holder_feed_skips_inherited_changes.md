# A reseed from the start left a former writer's changes out of the feed in silence

**Who found it.** An independent test of the core.

**How it showed.** C wrote row 2 and handed over to B. A went back to a disk from before that, and was reseeded. A cursor skipped that change with no `55T04`, and every later `seq` was one too low.

**Cause.** The reseed [brought former writers' rows](rolled_back_holder_lacks_filled_rows.md), but its end named only the writer's own strands of the feed.

**Fix.** It names the former writers' strands too, as a fill does.

**Cost.** One optional field, in format 11.

**Test.** `tests/defects/disks/rolled_back_holder_feed_skips_inherited_changes.py`.
