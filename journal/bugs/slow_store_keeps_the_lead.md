# A slow store keeps its node in the lead (open)

**Found by** reading, and staged with a store that hangs for 0.4 s in every 0.5.

**Cause.** `Stall` measures the time of one batch that another member has finished, and begins anew with the next. A leader hands over at 0.8 s.

**What was considered.** The share of the time in which the leader's store trails a follower's would show it. But in a bulk load all three stores are always busy, and two leaders in three trail the quickest member.
They would hand over again and again, which costs large transactions their runs. Leaving out the times of much writing would leave out the real case, since a slow disk shows only once the store's cache is full.
The members would have to tell each other how long their stores take for the same batches. That is not built.

**Test.** `tests/defects/disks/slow_store_keeps_the_lead.py`, which is expected to fail.
