# A block's third try loses while its COMMIT waits for the next tide

**Not fixed.** The fault is in the store, and breaks P21. It costs one more `40001`, which has no effect. The run shows no wrong answer and no lost write.

**How it showed.** Seed 804032022, at `a5c2d1e2`: "with no fault, a block keeps losing". The block, at B, read and changed one row of B's, of which C has an eager copy.

**Cause.** The last try got its lease at 7.800 s. Its COMMIT came promptly, at 7.823 s, but had to wait for the clock to reach a later tick. Such a wait ends the lease (`Scheduler::carry_out`).
A writer of the same row, Q259, which had begun earlier, committed first at that very tick. The second try had lost in the same way.

Why the COMMIT had to wait is not in the trace. Most likely B's standing fence was open, and was postponed to the next tide because a reader had come: at 7.801 s a COMMIT at C began to wait for a fence of B's.
`Leases::holds_standing_fences` puts that off for a last try, but only if its lease has `stops_clock`. This one had not, since the block read only its own site's rows.

**How sure.** The wait, the end of the lease and the writer that went first are in the trace. The postponement is inferred from the code, and no change was run to confirm it.

**Test.** `simulate --seed 804032022`, which fails. CI runs it as an expected failure, in `simulator/tests/seeds.rs`.
