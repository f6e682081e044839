# COMMIT runs a whole block within one `statement_timeout`

**How it showed.** A block whose statements each fit the limit gets `57014` at COMMIT if they do not fit it together. The error
did not say why.

**Cause.** COMMIT runs them all again, and is one statement.

**Fix.** The refusal stays: it has no effect, and a longer allowance would break the promise that a statement ends by its timeout,
and a role's limit with it. The error now has a hint that gives the reason and the cure, which is `SET LOCAL statement_timeout`
before COMMIT.

**Test.** `a_commit_that_runs_out_of_time_has_no_effect_and_says_that_it_runs_its_whole_block` in
`crates/tidemark/tests/sessions/outcomes.rs`.

**Cost.** None.
