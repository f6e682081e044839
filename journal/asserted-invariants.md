# Asserting the invariants of consensus and of the commit path

Both are about to be redesigned. `consensus` had one assertion. The simulator judges histories, so a broken invariant showed only if it
also reached a client, and never on real nodes.

**An assertion stops a node, so no peer or client may be able to trip one.** Each is about the node's own records, or about
its caller. That ruled out the textbook ones:

| invariant | how a message breaks it | instead |
| --- | --- | --- |
| Terms never fall along the log | An append can carry any term in an entry. | none |
| A follower acknowledges only what it has | raft-rs gives term 0 for an index past the end, so an empty append that names term 0 there matches. | The leader's own copy counts only as far as it is synced. |
| A member's progress is within the leader's log | The acknowledgement is the peer's word. | none |
| An outcome is logged in its request's term | The term travels in the request. | Requests are sent in the order of their terms. |

Those come from reading. What is asserted:

- **Consensus** (`consensus/src/invariants.rs`). Trimmed ≤ evicted ≤ applied ≤ committed ≤ last. No committed entry is replaced. A term never falls,
  and has one vote. Only a member that has joined votes or leads. The disk takes back nothing that a census goes by.
- **Sealing** (`leader/pending.rs`). An outcome says "committed at p" exactly if its entry has that commit. An entry gets the index
  that the overlay counted on. Only committed entries leave the overlay, and nothing stays in it.
- **Applying** (`replica.rs`). A leader takes its cached events only for an entry of its own term. The present and the store never go back.
  A step of a change is stored with the state after it.
- **Between the two.** The leader applies each event twice: to its pending frontier, and later to its replica. After each entry both must have
  the same positions, marks and schema. A design that moves either to another thread is most likely to break this one.

Comparing whole frontiers would copy one for every entry, and they differ by design in the old schema versions that they keep.

All are a few comparisons for each entry or transaction, and are on in every build. Two walk a list, and are only in debug builds: that
an update's fragments are in order, and that new entries have no gap. The cost in a release build has not been measured.

None fired in the simulator's scripts, in 956 new seeds of nine kinds, or in 1,400 inputs of the peer fuzzer, which fails on any panic outside raft-rs.
Every planted mistake is still caught by the checker that is meant to catch it.
One of those inputs did [stop a node in another way](unsettled.md).
