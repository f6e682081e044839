# The simulator misses a gathering if the heir's leader has no view

**How it showed.** Seed 801832004 with `--mixed --retire`, at `a5c2d1e2` and with the two later fixes of the model, fails Serializability:
Q2669 at B counted 9 slots with a sum of 333, where the model has 8 and 329.

**Cause.** The model is wrong, and the store is right. The difference is the row `slots (A, 0)`, with the value 4.

1. A is lost (17.2 s). Nobody has a copy of its slots, so the model calls them orphans.
2. B-2 restarts (26.2 s) and leads (27.13 s). It is asked for the gathering 32 ms later.
3. `note_gathering` (`crates/simulator/src/sql/loss.rs`) takes `gathered_at` from that leader's view. With no view yet, it stays `None`.
4. B, now the heir, makes the row and adds to it: four acknowledged additions of 1 (31.9 s to 32.5 s).
5. `hide_orphans_before` takes Q2669 (33.1 s) for a read from before the gathering, and hides all A's slots from it, the new row too.

**How sure.** Sure that the store's answer is right to include the row: the heir's writes were acknowledged, and all three of B's nodes count it.
Under a debugger, `note_gathering` ran and `hide_orphans_before` filtered rows, but `drop_orphans_by` never did: the model took no position for being after the gathering.
That the view was missing is inferred from this and the timing, since the build has no debug information for variables.
The check stops at Q2669, so what follows it in this seed is unchecked.

**Fix.** The simulated operator asks for the gathering only once the heir's leader has a view. The check itself is unchanged.

**Test.** None. The seed has not been run again at its commit with this change.

    cargo run -p tidemark-simulator --example simulate -- --seed 801832004 --mixed --retire
