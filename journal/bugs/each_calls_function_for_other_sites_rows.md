# `each` called a function for other sites' rows

**Found by** an independent test of the tools.

**How it showed.** `INSERT ... VALUES ('A', take()), ('B', take())` took stock four times. An owner from `random()` or `tidemark.local_site()` lost or
doubled rows, and an INSERT that read its own table saw the other site's new rows.

**Cause.** Each site works out the whole statement at its own moment, and then drops the rows of other shares.

**Fix.** `run/parts.rs` accepts only the plans whose parts are independent. It replaces two earlier checks, of which the one for moved rows came at
run time, so that other sites had committed by then. A rehearsal at every site was considered, but would use up values of sequences and double the
work.

**Cost.** Some statements that were right are refused: a function that writes only its row's owner, or reads only that owner's rows of the table
written, and a move within one share. An owner that depends on `now()` or on a site's own system tables, and a LIMIT without a full order, are not
noticed.

**Test.** `tests/defects/tools/each_calls_function_for_other_sites_rows.py`, and `a_write_is_cut_into_shares_only_if_they_cannot_bear_on_each_other`
in `crates/sql/tests/engine/scope.rs`.
