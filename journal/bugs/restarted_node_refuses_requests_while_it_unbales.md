# A node that had been down refused requests while it indexed another port's

**Found by** an independent test of request ids. It has the cause and the fix of [the heir's refusals](heir_refuses_own_requests_while_it_unbales.md).

**Test.** `restarted_node_refuses_requests_while_it_unbales` keeps a node down while forwarding is turned on, during a handover, and during a loss, and then loses the heir.
