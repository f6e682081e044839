# After a forwarded write, a third port's stall refused reads

**Found by** `verify --forward`, seed 1584032382.

**How it showed.** A connection forwarded a write, and then read that owner's rows together with another port's stalled copy. It got `55T02` for as long as the stall lasted.

**Cause.** The write's position was made a demand on the whole snapshot, which no stalled copy can meet.

**Fix.** Only the owner's own copy must reach the write. The snapshot then goes back with a warning if it has to, as after a local write.

**A wrong turn.** The judge was first made to accept any `55T02` until the node had shown the write. That hid this very record. It now accepts one only after a fault of the owner's site or the reader's, where the read would otherwise miss the write.

**Test.** `a_third_sites_stalled_copy_refuses_no_read_after_a_forwarded_write`, in the simulator.
