# Choosing the order of sites

**Problem.** The order decides which edges are eager, and how far each clock lags. The paper asks for the fewest
backedges. On `cluster.toml` that gives a chain of 14, in which a write at KRPUS waits 362 ms for an 86 ms round trip,
and depends on all 13 other ports. On a random graph of 100 sites with 4 holders each, the longest wait is 4 s.

All figures here are predictions, not measurements of a cluster: half a round trip and 2 ms for each lazy hop.

**The score.** Under load, every site with a backedge writes in batches on one period, which is the worst trip anywhere.
So `short-waits` anneals on that trip, plus smaller terms (`crates/plan/src/score.rs`). Each cell is the worst trip in ms,
then the load-weighted mean in ms, then the backedges among the copies' edges.

| score | `cluster.toml` | `mutual.toml` | `dense.toml` | 300 random sites |
| --- | --- | --- | --- | --- |
| the paper's plan | 362, 144, 6 | 433, 264, 45 | 344, 129, 91 | 12,689, 3,015, 206 |
| the worst trip alone | 104, 62, 28 | 164, 103, 45 | 341, 208, 91 | 153, 94, 698 |
| with the means, backedges and outages | 104, 68, 21 | 164, 85, 45 | 341, 143, 91 | 164, 79, 554 |
| and 1/8 of a smoothed worst trip | 104, 68, 22 | 168, 72, 45 | 341, 143, 91 | 155, 78, 599 |
| **and 1/32 of it (chosen)** | 104, 68, 21 | 164, 85, 45 | 341, 143, 91 | 157, 80, 563 |
| the same, with the means counted double | 104, 58, 30 | 168, 72, 45 | 341, 143, 91 | 153, 78, 583 |

The last two rows' orders also ran in the design's queueing model, at 25,000 transactions a second with whole-fragment
fences on a period. Booking p99 was 117, 178 and 362 ms for the chosen row and 117, 183 and 362 for the other; the orders
that the model had found for itself gave 119, 178 and 362. On `cluster.toml` the chosen row also had the better mean, 48
against 52 ms, although its predicted mean without contention is worse.

**Wrong guesses.**
- A maximum is flat almost everywhere, so we expected the search to need a smoothed one. It found the same worst trip
  without it on every graph up to 100 sites. At 300 it helps to offset the other terms; at 1/8 it cost `mutual.toml` 4 ms.
- Beyond 17 sites in a component, fewest backedges is a search rather than exact. From its first start it found 12 on a
  ring of 40 whose optimum is 6: the order went round twice, and no single move undoes that. It now starts breadth first.

**Waiting on everyone.** A write waits only on sites above its own, so only the last site can wait on all the others. It
does not if the last two share no edge, so the search tries such a pair when it has found nothing better. A property test
compares the result with every order of graphs up to 6 sites. In `dense.toml` every pair has an edge, and `plan` warns.

**The tree.** A parent is the upstream site that can bring the most streams without delaying the clock. It carries 24 of
the 35 lazy streams of `cluster.toml`, but hardly relays anything on large random graphs (4 streams at 300 sites), where
a holder's writers are seldom each other's ancestors.

**Time.** The budget is in steps, so that every machine gets the same plan: 40 to 80 ms for the freight files, 1.0 s for
100 sites and 1.4 s for 300. With an earlier score, 30 times the steps changed nothing on the freight files, and 4 times
took 300 sites from 155 to 146 ms. `up` writes the order into the file that nodes read, so they do not search again.
