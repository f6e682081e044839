# A definer function's grantees were refused after a view was replaced

**How it showed.** By asking what the manual's advice to repeat a GRANT excused. A definer function read a view, which was replaced by one that calls a function that writes. Its grantees got `42501`.

**Cause.** Whether a grant [lets a role write](definer_that_reads_lets_grantees_draw.md) was worked out when a grant or a function changed, but not a view.

**Fix.** `CREATE OR REPLACE VIEW` works it out too, in both directions.

**Cost.** Replacing a view compiles the definer functions that have grants.

**Test.** `the_grantees_of_a_definer_function_follow_a_view_that_it_reads` in `crates/tidemark/tests/sessions/privileges.rs`.
