# `check` waited anew for a dead node for every eight groups

**Found by.** An independent test of the latest fixes.

**How it showed.** With one dead node at the groups' writer, each group took 1.7 s more. d35c3701 waited once.

**Cause.** Walks now go in batches, and later ones learnt only of nodes that the check had given up. It never gives up one node of another site, since the others answer.

**Fix.** Later walks also pass over one silent node of each writer that has more.

**Cost.** None.

**Test.** `tests/defects/limits/check_waits_for_dead_node_for_each_group.py`.
