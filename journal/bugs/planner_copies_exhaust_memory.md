# The planner's copies took gigabytes

**How it showed.** A reader's SELECT of 200 KB took a node far past its budget, and no timeout stopped it.

**Cause.** Nodes were counted as they were compiled, and then cloned: a subquery's output once for each pushed term, and the shared terms
once for each arm of an OR. Spreading a constant over a join's equal columns did the same.

**Fix.** Planning asks before it copies (`sql/src/compile/copies.rs`), and the copies are charged to the statement. An OR is not multiplied
out if the shared terms are large, which only widens the scan.

**Test.** `the_planners_copies_are_counted` in `crates/tidemark/tests/sessions/limits.rs`. Its answers are the same with or without the
fix, so it also bounds the node's peak memory.

**Cost.** More than 500,000 copied nodes in one query get `54001`.
