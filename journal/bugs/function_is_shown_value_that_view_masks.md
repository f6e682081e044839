# A reader's function was shown a value that a view masks

**Found by** an independent attempt to break a fix of [a needless refusal](view_only_role_is_refused_for_port.md). That fix, in `b47ac619`, caused it.

**How it showed.** A view masks a column by an outer join with a port that is not held. A role that may read only the view got the unmasked value in a notice.

**Cause.** One of the reader's functions ruled that port out. The statement then padded the row with nulls, and handed it to a second function. Under an inner join, the first function ran on the hidden row itself.

**Fix.** That fix is undone. Leaving out only outer joins would still have run the reader's code on hidden rows.

**Cost.** The needless refusal is back.

**Test.** `tests/defects/sql/function_is_shown_value_that_view_masks.py`.
