# A holder's follower read the old row after a write under `await_holders` was acknowledged

**How it showed.** In the simulator, a follower with a slow store showed the old row after the writer had its answer, with no WARNING. So did
a query at any node that also read a copy which was between one and two seconds behind.

**Cause.** A holder reported what its leader's reads see, though every node answers reads from its own view. And it left out a copy that was
1 s behind, while a read is warned only from 2 s on.

**Fix.** Where `await_holders` is set, each member tells the others at every heartbeat how far its reads see (`View::readable_through`), and the
leader reports the lowest. A member or a copy is left out only when it is over 2 s behind, whether it is slow, silent or gone.

**Test.** The two `an_awaited_write_waits_for_a_holders_...` scripts in `simulator/tests/promises/slow_copies.rs`.

**Cost.** One more field in the members' heartbeats, and up to 50 ms for an awaited write. For 2 s after one of a holder's nodes stops, or one of its copies stalls,
awaited writes wait out the rest of those 2 s.

A node that was over 2 s behind when the write was answered passes through lesser lags as it catches up, and gives no WARNING then.
So [the writer is now warned of it](awaited_write_skips_lagging_holder.md).
