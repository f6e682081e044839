# Judging a real cluster from outside

**The problem.** The simulator drives the core, but not sockets, disks, SQL or sessions, and it looks inside. The promises
are made to clients, so something has to check them from where a client stands. docs/verify.md says what it checks.

**Two checks of serializability.** Lists of appended ids give a dependency graph from values alone, but say little about
deletes and absent rows. A replay in position order checks every answer exactly, but believes the positions. We run
both. Writes with unknown outcomes get their positions from the change feed, which is in turn compared with the replay.
We did not use an Elle-style library: ranges, deletes, feeds and positions would have needed our own code anyway.

**Can it fail?** Unit tests plant each kind of anomaly in a record. I also switched on the core's six planted mistakes in
real nodes, with a local patch, and ran once with each.

| mistake | faults, seconds | anomalies | found by |
| --- | --- | --- | --- |
| ignore a fence | any, 10 | 525 | lost writes, values, replay, feeds |
| skip the clock wait | any, 10 | 239 | the same four |
| lift before the update | any, 10 | 534 | the same four |
| read past a mark on a bypass | site lost or slow, 25 | 13 | the replay alone |
| vote with an empty disk | wipe-beside-stale, 20 | 463 | values, replay, feeds, connections, progress |
| acknowledge before the sync | kill-all and kill-site, 20 | **0** | missed |

The fourth row is why the replay is there. The last is a limit: SIGKILL leaves the page cache alone, so only the
simulator, or cutting a machine's power, tests syncs.

**What it found.** Three runs of two minutes were clean. The next three, on three cluster files at once, were not:

- 87 transactions understated their lag, those that I read by 2 to 27 ms. The core was changed at the same time to follow
  a wall clock that gains on the monotonic one, and the same seeds then gave none. I did not isolate the cause further.
- 29 requests got no answer for 10 s, at the same moment in all three clusters, and in the two records that I looked at no
  client did anything in that time: the virtual machine had been suspended. The judge was wrong to blame the nodes. The
  recorder now notes when it did not run itself, and only that time is excused.
- One site missed the bar for progress. Writes stopped for 0.75 s in two unrelated clusters at once while reads went on,
  which points to the disk that they shared, at a load average near 100. I left the bar as it is, so a disk that
  stalls like that can fail the check.
