# A dead follower fails a write that the standby has

**Found by** an independent test of the core.

**How it showed.** With one node of three down, a group's write under `await_holders` and `await_standby` got `40003`, and so did every repeat.

**Cause.** The answer had one list for the sites that lack a write, and for those at which only a node does. The session took any of them for a missing standby.

**Fix.** If only nodes lack it, the leader ends the wait with `SpreadButForNodes`, and the client gets the WARNING. To leave those sites out would have been
simpler, but an answer with no WARNING promises that every node shows the write.

**Cost.** A new event in the log, from format 11. Before `upgrade`, such a write is answered without the WARNING.

**Test.** `tests/defects/core/dead_follower_fails_awaited_standby.py`.
