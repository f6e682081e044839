# A node that has been taken over can fill its holders' memory

**Open.** [The entry on a node that lies](lying_node_stops_other_sites.md) says how it shows, why we found no sound bound, and what to do.

**Test.** `tests/defects/security/uncommitted_pieces_fill_memory.py`, which is expected to fail. About 350 pieces of 1 MiB made a node with a budget of 128 MiB grow by 400 MiB.
It is marked `race`, since a busy holder may drop the pieces.

**What a fix needs.** None of this is built.

- The holder's side is small. `Leader::must_drop` refuses a writer's pieces while those that its *applied* state has open exceed a bound. If no prefix of an honest stream exceeds it, that never stalls one.
- So the bound must be the cluster's, in the plan. Each holder's own budget would not do: a writer with a larger one would stop that stream for good.
- The writer must keep to it. `Stager` would hold back a transaction's first piece until the open ones leave room, and refuse one that is larger by itself. The transaction that has the site to itself must not wait
  for room that others hold while they wait for it. Reseeds and fills carry pieces too.
- Its default is the hard part. The manual lets one transaction write 144 MiB for each GiB of the budget, so a default that keeps that promise at 8 GiB protects no small node. `deploy` knows the budget, and could write it.

Keeping open pieces only in the store would end this script's attack and not the weakness, since the liar could then commit them.

Another way needs no bound in the plan: a holder that is over its own asks for a reseed, which brings committed rows in small chunks. That copy would lose the feed of an honest large update. It has not been tried.
