# A LIMIT under each picks other rows at each site

**Found by** a review of the check of `each`.

**How it showed.** `INSERT ... SELECT ... LIMIT 1`, filtered by a setting that differs between the sites, stored a row at each. With no order, or with
ties, the sites picked the same row, but only because their plans were the same.

**Cause.** The check lets a condition use each site's clock and settings, also under a LIMIT, and does not ask whether the order is full.

**Fix.** Only an order by the clock or a setting is refused.
The rest needs a proof that the order is full, and the plan no longer has an order that a scan provides. Refusing every LIMIT would stop
backfills in batches, which are right today.

**Cost.** None.

**Test.** `tests/defects/tools/each_limit_picks_other_rows_at_each_site.py`, which is expected to fail.
