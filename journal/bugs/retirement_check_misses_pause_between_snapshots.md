# The simulator's check of a retired site misses the pause between two snapshots

The fault is in the simulator's check. The run shows no wrong answer and no lost write.

**How it showed.** Seed 801416004 with `--retire`, at `a5c2d1e2`: "Ownership: A-3 serves after its retirement".

**Cause.** A-3 was cut off from its site at 13.78 s, before the site handed over its rows at 13.97 s. When it was back, it needed a snapshot, and could not learn of the retirement without one.
It asked A-2 at 15.95 s, and A-2 was cut off at that moment. At 20.95 s the fetch timed out. After a pause of 200 ms it asked A-1, and it installed that snapshot at 21.17 s.

`finish_retiring`, in `simulator/src/retiring.rs`, looks once, 2 s after the retirement has ended. It excuses a node that still fetches a snapshot, which it tells by `snapshot_from`.
That is empty during the pause between two fetches, and the look came in the pause, at 20.99 s.

**What clients got.** After the cut, A-3 confirmed no write: 27 were refused, and 8 had an unknown outcome. It answered 45 reads, each with its lag, and all at positions before the site's last commit.
That is what any trailing node does (X5 in [the promises](../../tests/promises/promises.md)). The check of the whole history still runs after such a failure, and found nothing.
Until it has caught up, such a node does say that it is serving, and answers reads from its old rows instead of refusing them.

**How sure.** The trace and the code agree on the cause. But the failure ends the run early, so the checks that follow it did not run: that every node of the site stops serving in the end, and those of the final state.

**Fix.** The check excuses a node that needs a snapshot, whether or not a fetch is under way. It still demands that the node stops serving in the end.

**Test.** `--retire` 960030999 failed in the same pause at `3e967151`, and passes there with this change alone. There is no script.
