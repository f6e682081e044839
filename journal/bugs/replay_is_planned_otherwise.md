# A replay under another plan would give its rows in another order

This never reached a release. It is what statistics of each node's own would have caused: a block that reads rows in no order gets `40001` at every try, for as long as its node and the leader plan the query differently.

**Fix.** A call carries what its planner was told. See [the planner](../planner.md#replays).

**Test.** `tests/defects/sql/replay_is_planned_otherwise.py`, which first shows that the two nodes do give different orders.
