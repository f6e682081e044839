# A reseed's gap began where no snapshot was kept

**How it showed.** "A read with no demands waits", in seed 60905782 with `--reshape`, at `a4fe59d`.

**Cause.** During a change of placement, a slow writer on a backedge told a holder of fences and of a late lane for rows that the holder did not read yet. They
began before the holder's window of history, so they got no pin. A reseed then began its gap at the lowest of all the writer's stops, and that gap applies to the rows that were being read too.

**Fix.** The gap begins at the lowest stop on rows that the site reads, or at its present if there is none (`Frontier::reseed`). The new copy is exact only from the reseed's end, as before.

**Test.** `a_reseeds_gap_starts_where_reads_were_stopped_and_not_at_a_fence_on_rows_that_nobody_reads` in `core/src/site/frontier.rs`. The seed passes at `a4fe59d` with this change alone.

**Cost.** None known.
