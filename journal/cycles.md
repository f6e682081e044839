# A leader that works in cycles when CPU is short

**The problem.** `world` filled a machine with 32 cores at 15,000 transactions a second. Each leader woke over 500 times a second, and a turn costs much the same whatever it brings, since all of it runs cold.
On a full machine the small sites, which sleep most, still got a core at once for each little thing, so nothing gathered by itself.

## What was built

Among many sites, a leader whose thread waits for cores works in **cycles** (`core/src/node/resting.rs`). It reads all its sockets, runs all requests, proposes one entry, applies and publishes that when it is committed, and sleeps without listening until the next.
A cycle lasts 24 times the thread's usual wait for a core, from 8 to 25 ms, and each heartbeat begins one. With cores to spare there are none.
