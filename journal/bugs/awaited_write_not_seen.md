# A holder read the old row after a write under `await_holders` was acknowledged

**How it showed.** With no fault, a query at the holder that also read a farther port's rows saw the old row.

**Cause.** The holder reported how far the writer's own rows were complete. But a read goes back to the copy that is furthest
behind among all that it reads.

**Fix.** Where `await_holders` is set, a holder reports the lowest point at which any mark or fence stops its reads
(`View::readable_through`). A copy that is over 2 s behind is left out: its readers get an older prefix, and a WARNING.

**Test.** `tests/defects/reads/awaited_write_not_seen.py`.

**Cost.** An awaited write now also waits for the holder's slowest healthy copy. The first fix went by the holder's leader alone:
see [its followers](awaited_write_not_seen_at_follower.md).
