# A reset after the write skips the standby

**Found by** an independent test of takeovers. `SET tidemark.await_standby = on; INSERT ...; RESET ...` was answered at a port that was cut off, and the row was lost with the port.

**Cause.** The session went by the setting's value at the commit.

**Fix.** A transaction notes the setting at each call and at its commit, and waits if it was ever on (`Transaction::await_standby`). The session asks the transaction.

**Cost.** Turning the setting off after a block's first query no longer spares that block the wait.

**Test.** `tests/defects/takeover/reset_after_write_skips_standby.py`.
