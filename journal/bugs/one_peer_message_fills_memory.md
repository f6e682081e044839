# One message from another site filled a node's memory

**How it showed.** With only B's folder, a script sent A one frame of 60 MiB. A's budget was 128 MiB. Seven million empty updates took 1.6 GiB to decode, and twenty million empty spans 2.5 GiB.
A frame could be four times as long.

**Cause.** A frame was bounded by its bytes alone, and three bytes can stand for a struct of 64.

**Fix.** A frame from another site may have 64 MiB. If it has more than 1 MiB, its items are counted before it is decoded, which takes no memory. Each counts for 32 bytes, and an entry of a map
for 384 more. Beyond 256 MiB the connection is closed, as for any malformed frame. The most that we then got a node to take for one message was 345 MiB, with the frame itself.
That is below the 384 MiB that one writer's statement may take at any budget.

The bounds must never meet an honest message, since that would be sent again for ever. So they do not depend on the budget. Rows travel in pieces of 256 KiB, and the largest messages
are a change of the schema and its fence. A change has at most 16 MiB, as it had at `a4fe59d`. With the shortest keys that is 1,300,000 writes, which count for 200 MiB, and a fence of 40 MiB.
The fence of a large update [could be longer](wide_fence_stops_stream.md), and now has a bound of its own.

A node's own site keeps the old bound, since gateways forward large requests, and Raft trusts its members anyway.
A node that lies can [still fill the memory slowly](lying_node_stops_other_sites.md).

**Test.** `tests/defects/security/one_peer_message_fills_memory.py`, and `another_site_may_send_the_largest_change_of_the_schema_and_not_much_more`.

**Cost.** The rare frame of over 1 MiB between sites is gone through twice. No format has changed.
