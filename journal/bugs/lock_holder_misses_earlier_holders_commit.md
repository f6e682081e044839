# The holder of an advisory lock misses its earlier holders' commits

**Found by** an independent test of the core.

**How it showed.** During a cut, three holders each read a balance together with the lost port's rate, and added 1. The balance rose by less.

**Cause.** A lock only raised the connection's last position, which gives way to a stalled copy.

**Fix.** Each hold keeps the position at which it was taken, and binds its session's transactions as `tidemark.after` does.

**Cost.** While it holds a lock, a session gets `55T02` for a copy that had stalled before it took that, where it got a WARNING.

**Test.** `tests/defects/core/lock_holder_misses_earlier_holders_commit.py`.
