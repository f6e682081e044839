# Aggregates with DISTINCT took over twice their limit

**How it showed.** A GROUP BY with many `count(DISTINCT ...)` and one row in each group took a node to 611 MiB before it met its limit of 256 MiB.

**Cause.** Each such set allocates room for eleven rows at its first, and only that row was counted.

**Fix.** That room is counted (`sql/src/run/group.rs`). The same query peaks at 315 MiB.

**Test.** `the_sets_of_distinct_aggregates_are_counted` in `crates/tidemark/tests/sessions/limits.rs`.

**Cost.** A query with one such aggregate meets the limit at fewer groups.
