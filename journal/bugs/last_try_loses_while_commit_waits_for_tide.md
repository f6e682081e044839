# A block's third try loses while its COMMIT waits for the next tide

It broke P21, at the cost of one more `40001`.

**How it showed.** Seed 804032022, at `a5c2d1e2`: "with no fault, a block keeps losing". The block, at B, read and changed one row of B's, of which C has an eager copy.

**Cause.** The last try got its lease at 7.800 s. Its COMMIT came promptly, at 7.823 s, but had to wait for the clock to reach a later tick. Such a wait ends the lease (`Scheduler::carry_out`).
A writer of the same row, Q259, which had begun earlier, committed first at that very tick. The second try had lost in the same way.

Why the COMMIT had to wait is not in the trace. Most likely B's standing fence was open, and was postponed to the next tide because a reader had come: at 7.801 s a COMMIT at C began to wait for a fence of B's.
`Leases::holds_standing_fences` puts that off for a last try, but only if its lease has `stops_clock`. This one had not, since the block read only its own site's rows.

**Fix.** A last try that shares a standing fence stops the clock, whatever it has read (`Leases::grant`). The fence then stays open until its COMMIT.

**Test.** `a_last_try_on_its_sites_own_row_wins_although_a_holder_begins_to_read_it`, in `simulator/tests/promises/hot_rows.rs`, and the seed. A first form of that script passed without the fix:
it joined just 80 ms before a tide, at which any such lease holds the clock. It now joins at five distances from one.

**Cost.** The clock stands for the length of that lease, as it already did for a last try that reads another site's rows.
