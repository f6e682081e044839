# A RESTART in a block made a busy sequence give values twice

**How it showed.** A client drew 60 values quickly. A block ran `ALTER SEQUENCE s RESTART 61`, the client drew 61, the block committed, and 61 was given again.

**Cause.** The check at COMMIT asked only whether the counter had moved, and a draw from a stock does not move it.

**Fix.** A RESTART further on than the sequence's start gets [the check that `setval` has](stock_hides_draws_from_setval.md): it ends the stocks first, and its replay must find no new ones.

**Test.** `tests/defects/sessions/stock_hides_draws_from_restart.py`.

**Cost.** As for that `setval`: one more commit, and `40001` for blocks that have drawn from those stocks.
