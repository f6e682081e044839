# A holder never caught up

**Found by** eight [seeds](../last-seeds.md) of the simulator, all with entries of 300 bytes, packets of 200 and a backlog of 8,000. With those sizes forced, one seed in 400 showed it again.

**How it showed.** The holder took 11 chunks of a reseed each second, and its writer wrote more than that.

**Cause.** A holder whose log is behind drops a chunk, and then all that follow. Nothing said so, and the writer waited 0.9 s and a round trip to send them again.
Its window was half of its *own* backlog, counted without what a chunk adds in the log. So real nodes could do the same if the writer had more memory, or several writers reseeded one holder.

**Fix.** The holder reports the gap, as it does for the stream, once it can take more. The writer goes back at once, and also when the holder has a new leader.

**Siblings.** Fills.

**Cost.** None. Either end may be of the older release, and then waits as before.

**Test.** `a_reseed_ends_although_its_window_is_more_than_its_holders_log_takes_at_once`, in `crates/simulator/tests/promises/reseeds.rs`.
