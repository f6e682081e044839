# One full disk stops a site of three

**Open.** It loses nothing, and the site goes on once the disk has room. It is the cost of [a fix of lost writes](replaced_keeper_vouches_for_full_disk.md), and a review of the manual's exceptions listed it (P52, P59).

**How it shows.** S stops gracefully, and the leader K keeps its final state. S's disk fills, K crashes, and both start again. K's new process and the third node are sound, and yet wait for S's disk.

**Why no fix is possible.** Three promises cannot all hold.

1. K's new process and the third node go on beside a disk that takes no write.
2. A node that is restarted gracefully beside a dead one goes on with its keeper.
3. No acknowledged write is lost, even if a machine that was taken for dead returns.

The new process cannot tell a crash of K from a freeze: it may have been started on a copy of K's disk. Say it goes on, by 1, and a write is acknowledged. S can save no trace of that.
S restarts, the old K thaws, and they reach only each other. Both are in just the state of case 2, so they go on, without the write.

**What was considered.** Trusting a lock on K's folder, or the machine's name, to show that the old process is dead: a copy of a virtual machine has both. Giving up 2 would stop a site in a far commoner case.

A place for the claim that is allocated beforehand, and overwritten in place, would serve on most disks that are only full. It would not on one that hangs, or copies on write, and is not built.

**Test.** `tests/defects/disks/one_full_disk_stops_site.py`, which is expected to fail. It also demands that the site goes on with all its rows afterwards.
