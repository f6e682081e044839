# A role that may read only a view is refused for a port that it does not need

**Open.** It is what is left of [the same refusal for any role](function_on_view_does_not_narrow_owners.md), and came in with [the fix that keeps functions from hidden rows](scope_check_shows_row_that_view_hides.md).

**How it shows.** `SELECT ... FROM a_view WHERE is_large(teu)` gets `55T03` for a port that only the rows which fail the condition name. Nothing has taken effect by then.

**Cause.** Whether the view shows such a row depends on its join with the very port that is not held. So the function cannot be called without perhaps handing it a hidden row, and the port cannot be ruled out without calling it.

**What could fix it.** A proof that a function can tell nothing of its arguments, as PostgreSQL's `LEAKPROOF` claims. Even then, the refusal itself would tell one bit of a hidden row. It was not built.

**Test.** `tests/defects/sql/view_only_role_is_refused_for_port.py`, which is expected to fail.

**A fix that was undone.** A statement that was about to be refused judged those ports again, by the reader's functions too, with their notices dropped.
That [showed a masked value](function_is_shown_value_that_view_masks.md), which is worse than a refusal.

**Since then** [no condition of such a role rules out a port](hidden_row_that_names_absent_port_shows.md) that a hidden row may name.
