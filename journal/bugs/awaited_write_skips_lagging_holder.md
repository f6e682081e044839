# An awaited write does not wait for a holder that is over 2 s behind (open)

**How it showed.** B has a copy of A's table, which is under `await_holders`, and a report copy of C's. C's link is delayed by 2.6 s, and then by 1.2 s. A write at A was
answered in under 1.5 s. A later query of all ports' rows at B showed the row as it was seven writes earlier. Neither had a WARNING. That breaks P26.

**Cause.** `readable_through` (`core/src/leader/contacts/pings.rs`) leaves out any copy or member that is over 2 s behind, because its reads have a WARNING. But the
WARNING ends when the lag falls to 2 s, and the write may not be in sight by then. The script stages a copy; a member is left out by the same rule.

**What was tried.** [The last fix](awaited_write_not_seen_at_follower.md) moved the limit from 1 s to 2 s. Nothing more was tried. Leaving nothing out would keep the promise, but
while one node or link of any holder is down, every awaited write would take 2 s. Better: what was left out goes on warning until it has passed the time at which it was last left out.

**Test.** `tests/defects/reads/awaited_write_skips_lagging_holder.py`, expected to fail. It is marked `race`, since it needs a lag between 1.2 and 2 s.
