# A LIMIT under each picks other rows at each site

**Found by** a review of the check of `each`.

**How it showed.** `INSERT ... SELECT ... LIMIT 1`, filtered by a setting that differs between the sites, stored a row at each. With no order, or with
ties, the sites picked the same row, but only because their plans were the same.

**Cause.** The check lets a condition use each site's clock and settings, also under a LIMIT, and does not ask whether the order is full.

**Fix.** At first only an order by the clock or a setting was refused, since a plan no longer has an order that a scan provides.
Now the compiler asks, before it plans a query, whether the order decides the rows: by primary keys, equalities and groups (`planner/ties.rs`).
The same mistake was in DISTINCT ON, in windows such as `row_number()`, and in a subquery of an UPDATE or a DELETE.
The first version refused picks within one owner too, which only one site makes.

**Cost.** `0A000` for an order that has no ties only because of the data or a unique index, as in `(SELECT rate FROM settings LIMIT 1)`.

**Test.** `tests/defects/tools/each_limit_picks_other_rows_at_each_site.py`.
