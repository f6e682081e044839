# A private batch waits for a slow peer

**Found by** an independent test of recent fixes.

**How it showed.** Beside five 8 MB writes that waited for a slow peer, a 500 kB write to a table with no copies took over 2 s. Before bee7dabd it took under 0.1 s.

**Cause.** `is_behind_another` queues it behind a larger write of its role, which lacks the memory that others keep while they wait for the peer.

**Open.** No fix has been tried. The queue stays, because without it large writes are overtaken and each repeats a wait in vain. A write that fits might pass while all memory is kept for other sites.

**Test.** `tests/defects/core/private_batch_waits_for_slow_peer.py`, which is expected to fail.
