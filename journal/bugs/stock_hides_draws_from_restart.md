# A RESTART in a block makes a busy sequence give values twice

**Still open.** It breaks P89. The result is that of a RESTART at the moment of COMMIT, but it was no step backwards when the client sent it.

**How it shows.** A client draws 60 values quickly. A block runs `ALTER SEQUENCE s RESTART 61`, the client draws 61, the block commits, and 61 is given again.

**Cause.** A node's stock has put the counter at 160. So the RESTART counts as one backwards, which forgets all draws and is not checked at COMMIT.

**What was tried.** Nothing yet, for lack of time. It needs [what `setval` has](stock_hides_draws_from_setval.md): end the stocks first, and fail if the old counter has moved by COMMIT. Until then, use `setval`.

**Test.** `tests/defects/sessions/stock_hides_draws_from_restart.py`, which is expected to fail.
