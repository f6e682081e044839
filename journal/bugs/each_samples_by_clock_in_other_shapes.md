# `each` still took a sample, or an owner, from the clock

**Found by** an independent test of the clients.

**How it showed.** An UPDATE of a sample of 500 rows changed more or fewer, since each site picked by its own `now()`.

**Cause.** [The earlier fix](each_samples_by_clock_without_limit.md) saw an order only beside a LIMIT or the like, so not one that `ARRAY()` or an outer aggregate collects. It passed a correlated subquery,
which is right for `random()` but not for a value that all rows share. It looked neither at an OFFSET's value nor at the owner of an UPDATE or a DELETE.

**Fix.** All of those get `0A000` if their value is computed from the clock (`sql/src/plan/clock_use.rs`), unless the query reads only the written rows' owners.

**Rejected.** Widening the earlier test. It suspects any column of a view once the statement has a `now()`, so it would have refused an ordinary look-up of the latest price.

**Cost.** A function in the order counts if any function of the statement reads the clock. A function's variable counts then too, or if any call is given the time. An outer query's computed column counts if anything in the statement reads the clock.
By reading, a clock that reaches a LIMIT, an OFFSET or an owner in the last two ways is still missed. So is one that reaches a function as a column.

**Test.** `tests/defects/tools/each_samples_by_clock_in_other_shapes.py`.
