# A forwarded write committed after its lock was lost

**Found by** an independent test of bookings.

**How it showed.** A block wrote rows of which its site had no copy, lost its advisory lock in a cut, unlocked, and committed.

**Cause.** A lost lock is kept for COMMIT to check only if the block has written, and that was known only of its local snapshot.

**Fix.** `transaction/effects.rs` notes the effects of every run, wherever it was. They belong to the transaction, so its spare has them too.

**Siblings.** Notifications and claims at the owner count as well.

**Cost.** An unlock in such a block asks the keeper, as it does in any other.

**Test.** The script of this name.
