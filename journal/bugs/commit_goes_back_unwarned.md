# A block went back behind its connection's last position with no WARNING

**How it showed.** Seed 833 with `--mixed`, on the day that those runs were added. A block that only read committed 2 µs before its connection's last position, unwarned.
Its answers were true at that position.

**Cause.** Its site had gained a copy since its last query, so the COMMIT ran the queries again. The new copy had stalled and sent them back. A lone COMMIT never
carried that warning, so as not to repeat those of the queries.

**Fix.** It does if the block has not had one (`Execution::conclude`).

**Test.** `a_commit_that_goes_back_behind_its_connections_last_position_warns` in `simulator/tests/promises/hot_sessions.rs`, where the new copy is a report copy.

**Cost.** None.
