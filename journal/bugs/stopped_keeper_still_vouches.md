# A keeper that had stopped still vouched for a full disk

It lost acknowledged writes. It needed a full disk, and two processes that froze and were replaced.

**How it showed.** In an attack on [the keeper's fix](replaced_keeper_vouches_for_full_disk.md), with the consensus crate driven by hand. A follower stops gracefully. Its keeper then does too, and freezes just before it ends.
The keeper's node starts on a copy of its disk, and the follower on a full disk. One of the two voters freezes and is replaced, and the site acknowledges a write.
The follower restarts, and both frozen processes return. The keeper vouches for the follower, which then makes a majority with the other old process. Neither has the write.

**Cause.** A census does not wait for a full disk whose keeper has stopped, since that makes no majority. But it could still vouch, and so let another process make one.

**Fix.** A voucher counts only from a process that still takes part (`Members::vouchers`). [A census needed the same](census_counts_stopped_process.md).

**Test.** `a_keeper_that_has_stopped_vouches_for_nothing`, in `consensus/tests/seats.rs`. It was not staged on real processes.

**Cost.** A node that starts while its keeper is stopping needs both other nodes, as it would a moment later.
