# A slow store kept its node in the lead

Class: slow

**Found by** reading, and staged with a store that hangs for 0.4 s in every 0.5.

**Cause.** `Stall` measures the time of one batch that another member has finished, and begins anew with the next. A leader hands over at 0.8 s.

**Why it stayed open.** The share of the time in which the leader's store trails a follower's would show it. But in a bulk load all three stores are always busy, and two leaders in three trail the quickest member.
They would hand over again and again, which costs large transactions their runs. Leaving out the times of much writing would leave out the real case, since a slow disk shows only once the store's cache is full.

**Fix.** That share, with two guards (`core/src/storage/slowness.rs`). A batch is first allowed 100 µs for each of its rows, so a store that takes 10,000 rows a second never counts, and a slow disk in a bulk load does.
And a member that was found slow says so for a minute, and for longer each time. It is offered no lead meanwhile, so the lead stops moving once no sound member is left.

**Test.** `tests/defects/disks/slow_store_keeps_the_lead.py`, and the unit test of that file.
