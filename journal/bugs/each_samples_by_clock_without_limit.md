# `each` sampled by the clock without a LIMIT

**Found by** an independent test of the clients.

**How it showed.** A sample of 500 rows, ordered by a hash of `now()`, changed from 481 to 518 of them.

**Cause.** The earlier fix asked for a LIMIT, and saw only a clock that was named in the order itself.

**Fix.** An OFFSET, a DISTINCT ON and a window count too. So does an order by a user's function, and one by a subquery or a computed column in a statement that reads the clock. A function that picks in this way is refused.

**Cost.** A function in the order is refused even if it is immutable.

**Test.** `tests/defects/tools/each_samples_by_clock_without_limit.py`.

**The first fix was wrong both ways,** as an independent attempt to break it found. It missed a clock from an outer query, and an aggregate's order (`each_samples_by_clock_from_outer_query.py`).
And it refused `rank() OVER (ORDER BY sum(teu))` beside any `now()` (`each_refuses_ranking_beside_now.py`). Aggregates and groups are now followed to what they are made from.
