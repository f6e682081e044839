# `each` took the clock through an argument or a column

**Found by** reading [the earlier fix](each_samples_by_clock_in_other_shapes.md).

**How it showed.** An UPDATE of 500 rows wrote between 0 and 1000, since each site picked by its own `now()`.

**Cause.** A LIMIT, an OFFSET, an argument or an owner passed if its value could not be followed.

**Fix.** The first three now count as the time if the statement reads the clock. An owner is followed into planned subqueries and joined queries.

**Cost.** Some safe statements get `0A000`: a function's `LIMIT $1` if any function of the statement reads the clock, and beside a `now()`, a subquery's column
that is given as a LIMIT, or to any function while one sorts or cuts by its argument.

**Left.** By reading, an owner is not followed through a UNION, a FULL JOIN, a window or a recursive query. No fix has been tried.

**Test.** `tests/defects/tools/each_takes_clock_at_second_hand.py`.
