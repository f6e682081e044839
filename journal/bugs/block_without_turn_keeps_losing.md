# A block that gets no turn keeps losing

**Open.** Each loss is a `40001`, with no effect. A review of the manual's exceptions listed it (P21).

**Cause.** A retry's lease covers what a rehearsal of its last try reads and writes. There is no rehearsal of a block that is over 16 KiB, has computed for long, or has DDL (`is_short`, in `session/src/transaction/mod.rs`).

**What is left to try.** Such a block could be rehearsed for its last try only. No attempt has been made.

`53T01` at a row that more blocks want than it can serve has no fix: a row serves one block at a time, so the excess must be refused or wait without bound.

**Test.** `tests/defects/sessions/block_without_turn_keeps_losing.py`, which is expected to fail.
