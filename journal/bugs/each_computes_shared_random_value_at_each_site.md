# `each` drew a shared random value at each site

**Found by** an independent test of the clients.

**How it showed.** An UPDATE of a sample, `ORDER BY random() LIMIT 500`, changed 479 rows.

**Cause.** Only an INSERT's rows and owners had to agree between sites.

**Fix.** The compiler notes each part that serves the whole statement and is volatile or [picks among ties](each_limit_picks_other_rows_at_each_site.md).
`each` accepts one only if it is known to concern a single site.

**Cost.** `0A000` for such a subquery, even where no two sites would use one of its rows.

**Test.** `tests/defects/tools/each_computes_shared_random_value_at_each_site.py`.
