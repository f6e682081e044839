# A `setval` left a site with no values

**How it showed.** Site A made an `integer` sequence, B drew 1073741826, and A ran `setval` to that, as Django does with `max(id)` after it loads rows. It succeeded.
From then on `nextval` at A got `2200H`, "reached maximum value", where PostgreSQL gives the next value (P92). A `bigint` sequence took two such rounds,
and `setval` to 8e15 left both sites with nothing. No value was given twice. `tests/promises/draws.py` met it after a handover.

**Cause.** A `setval` outside the site's first block lifts every site above that value, and blocks never change hands (`crates/sql/src/catalog/sequence.rs`).
A site whose blocks all lay below the value had nothing left.

**Fix.** No site knows how far another has drawn, so no block can be divided again. But nobody has drawn from the far half of the reserve.
Such a `setval` now opens that half to all sites, present and future, each of which finds its block there by its id (`Sequence::renew`). The slots that were claimed stay with their sites.
A block whose snapshot is from before that draws from the new blocks too, if the site's counter has moved there.
If there is no room for that, the `setval` gets `0A000` and has no effect. A sequence that the bug has already hit is mended by its next `setval` to the highest id.

**Test.** `tests/defects/sql/setval_leaves_site_without_values.py`, and `a_floor_at_the_highest_value_leaves_every_site_values_and_moves_none_to_another` beside the code.
Once `tests/promises/draws.py` was also run with some of its `setval`s past every site's values. None of 102,000 values was given twice, and no site ran out.

**Cost.** The new blocks are small: 4 million values of an `integer` sequence for each site, and half as many each time that a site is passed again. So it has room for about 20 such rounds, and a `bigint` for about 40.
Sites that join later get as little. A sequence of under 4,096 values has no reserve, so a `setval` into another site's block can be refused, as can one to within some dozens of any sequence's end. No format changes.

An open block that draws from the new values which its own `setval` has brought gets `0A000`, where it got `2200H`. If it were shown them and then died, a restore or a later site could be given them too.
Each reservation from a renewed sequence reads its definition, to check that.
