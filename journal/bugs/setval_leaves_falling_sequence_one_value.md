# A `setval` left a site one value of a descending sequence

**How it showed.** Site A made a descending `integer` sequence and set it to a value that B had drawn. A then drew -2147483648, and after that got `2200H`. A second `setval` to the lowest id left no site any value.

**Cause.** Values are divided up to 2^31 - 1 in either direction, so the lowest `integer` is a block of its own, and goes to the first site. With that, A did not count as passed, and the sequence was not [renewed](setval_leaves_site_without_values.md).

**Fix.** `Sequence::passed_sites` does not count that block.

**Test.** `tests/defects/sql/setval_leaves_falling_sequence_one_value.py`.

**Cost.** None. Any other site that a `setval` leaves a few values still gets no more until a later one has passed those.
