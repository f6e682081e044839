# A timeout under a savepoint made a block forget its standby

**Found by** an independent test of the core.

**How it showed.** After ROLLBACK TO, every statement got `25001`. If the block turned `tidemark.await_standby` off, its earlier write was answered without the standby, and was lost with the port.

**Cause.** The block goes on as a spare copy, which had neither that demand nor `tidemark.hold_writes`.

**Fix.** `update_spare` copies both.

**Cost.** None.

**Test.** `tests/defects/takeover/refusal_under_savepoint_forgets_standby.py`.
