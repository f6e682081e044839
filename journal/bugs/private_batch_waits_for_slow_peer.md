# A private batch waited for a slow peer

**Found by** an independent test of recent fixes.

**How it showed.** Beside five 8 MB writes that waited for a slow peer, a 500 kB write to a table with no copies took over 2 s. Before bee7dabd it took under 0.1 s.

**Cause.** `is_behind_another` queued it behind a larger write of its role, which lacked the memory that others kept while they waited for the peer.

**Fix.** While the queue stands for such a wait, each later write gets one run with the memory that is left (`Precedence::Passes`). It keeps its result only if it needs no eager peer and no copy.
Letting all that fit pass would bring back the bug that the queue cured: each would keep its memory through a wait of its own, and the large write would never find the pool free.
A run that passes in vain keeps its time of joining the queue. At first it did not, and the simulator showed each such write waiting for the slow site anew.
The script's write took 6.1 s before and 0.3 s after, on a very busy machine.

**Cost.** A write that does not fit, or needs another site, has one more run in vain.

**Test.** `tests/defects/core/private_batch_waits_for_slow_peer.py`.
