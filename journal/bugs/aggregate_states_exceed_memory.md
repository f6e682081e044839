# Aggregates' running values went uncounted

**How it showed.** A GROUP BY with 200 `max` of 500-byte texts took 1 GiB on a budget of 256 MiB.

**Cause.** Each group counted the size of its states, but not the values that they point to.

**Fix.** Each state counts the most that its running values have taken.

**Test.** `the_values_that_aggregates_keep_are_counted` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** One more comparison for each row and aggregate. Not measured.
