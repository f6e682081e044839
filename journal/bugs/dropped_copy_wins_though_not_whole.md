# A dropped copy that was empty, or had a hole, replaced a sound one

**How it showed.** In the simulator, in a review of [the fix that keeps a dropped copy](new_copy_wins_over_later_dropped_one.md). Each case needs a site that is lost at `switch`.

1. A site was at `switch` when `retire` asked what it was dropping. It then settled, and erased that copy, before the removal came. The empty copy was kept, and **all** of the new holder's rows were lost.
2. A writer that had settled sent the new holder's rows through the dropping site, then around it for a while, and then through it again. That site's copy was kept, without a row that the new holder had read.
3. From reading only: the lost site's last change of the schema is decided, but the kept copy does not get the rows of its transaction.

**Cause.** (1) The record of how far a dropped copy got outlived the copy. (2) Any packet with one of its rows counted as proof that none had been left out. (3) Only holders took such rows.

**Fix.** (1) A site says whether it had settled (`StreamEnd::has_settled`), and its copy is then never chosen. (2) A writer at `switch` sends direct and to each site apart, so any other packet is from
one that has settled. The dropping site takes none of that copy's rows from it (`handle_packet`). (3) A leftover takes them as a holder does (`is_due`).

**Test.** `a_dropped_copy_that_is_erased_just_before_...`, `a_dropped_copy_is_not_kept_for_rows_that_were_only_passing_...` and `a_dropped_copy_that_is_kept_gets_the_rows_...` in `crates/simulator/tests/promises/dropped_copies.rs`.
The first two fail without the fix. The third passes without it too, so that case has not been shown.

**Cost.** One more optional field in the saved state, the agreed ends and a node's status.
