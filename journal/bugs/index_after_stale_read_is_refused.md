# A block that had read a stale copy was told that its index "was dropped again and again"

**How it showed.** Seed 7370057 with `--mixed --unique`, and then on real processes with a site slowed by 1.7 s. A block read a copy that had stalled, and then made a unique index. It got `55000`, though nobody had dropped
or written anything. It had no effect, but the message is false, and a client does not try again after that code. A CHECK or NOT NULL that other sites prove takes the same path.

**Cause.** Once the owners have given their verdicts, the transaction runs again. Their position was only taken for the connection's last, below which a read may go when a copy has stalled.
There the verdicts were missing, so the statement asked again, and gave up after the third time.

**Fix.** From then on the transaction demands that position, as with `tidemark.after` (`Validating::resume` in `session/src/transaction/states.rs`). It waits for the copy, or gets `55T02`, which names it.

**Test.** `tests/defects/schema/index_after_stale_read_is_refused.py`.

**Cost.** Such a block may wait for the copy, within its usual time limit. No format has changed.
