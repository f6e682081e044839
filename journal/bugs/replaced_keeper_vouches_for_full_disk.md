# A replaced machine vouches for a node whose disk was full meanwhile

**Open.** It loses acknowledged writes, and needs two of a site's three nodes to be at fault at once.

**How it showed.** While [a wider bug](claim_to_seat_is_forgotten.md) was fixed, and then on real processes. A follower stops gracefully, and the leader keeps its final state. The leader's machine freezes, and is replaced.
The follower runs meanwhile on a disk that takes no write, and the new machine and the third node acknowledge a write. The follower restarts, and the old machine returns and reaches it alone.
It vouches for the follower's disk, and the two are a majority that lacks the write.

**Cause.** The follower's disk could not record the replacement. To both of them, all looks as if a node had been restarted beside a dead one, which is promised to work.

**What was tried.** A claim is now saved, which ends this for every disk that is neither full nor hung. For the rest, nothing that the two can see tells the cases apart.

- A census could wait for the disk. Then [one full disk would again keep a restarted site down](one_full_disk_keeps_restarted_site_down.md).
- The keeper could forget the final state when it finds that it has been paused. That does nothing if it was cut off.
- A graceful stop could mark the disk, and a census wait only for a marked disk that cannot be written. That should work, and was not built. It changes the format, and a site whose disk filled while it was stopped would stay down.

**Until then.** Before you replace a machine beside a full or hung disk, make sure that the old one is off.

**Test.** `tests/defects/disks/replaced_keeper_vouches_for_full_disk.py`. It often passes by luck, since the frozen machine's sockets may hold word of its successor.
`a_keeper_that_has_been_replaced_still_vouches_for_a_disk_that_could_save_nothing`, in `consensus/tests/seats.rs`, shows it every time, and is marked to panic.
