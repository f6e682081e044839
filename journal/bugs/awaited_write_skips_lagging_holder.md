# An awaited write passed over a holder that was over 2 s behind, and said nothing

**How it showed.** B has a copy of A's table, which is under `await_holders`, and a report copy of C's. C's link is delayed by 2.6 s, and then by 1.2 s. A write at A was
answered in under 1.5 s. A later query of all ports' rows at B showed the row as it was seven writes earlier. Neither had a WARNING. That broke P26.

**Cause.** A holder's report left out any copy or member that was over 2 s behind, because its reads have a WARNING. But that WARNING ends when the lag falls
to 2 s, and the write may not be in sight by then. Nor was the writer told of a holder that was silent, or that had used up its 2 s.

**Fix.** A holder also reports the furthest of those that it left out (`Sight::straggler`). A member that its leader has never heard from counts as one. The answer
to an awaited write has a WARNING that names every holder with such a straggler, and every holder that was given up on (`Spreading::poll`). If the writer's leader is lost
during the wait, it names them all. So an answer with no WARNING means that every node of every holder shows the write.

Waiting for stragglers instead would make every awaited write take 2 s while one node of any holder is down, and would still promise nothing after those 2 s.

**Test.** The two `an_awaited_write_names_a_holder_...` scripts in `simulator/tests/promises/slow_copies.rs`, and `tests/defects/reads/awaited_write_skips_lagging_holder.py`.

**Cost.** One optional field in the members' heartbeats and one in the leaders' pings. No write waits longer. For as long as a holder has a node down or any copy stalled, every awaited write to it has the
WARNING, even if no query joins that copy. So may the repeat of any write under a request id, since nothing says which tables its first try wrote.

A transaction that also changes the schema was [mended later](awaited_write_beside_schema_change_not_seen.md).
