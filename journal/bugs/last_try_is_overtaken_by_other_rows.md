# A block's third try lost to a retry that wrote another row than it had a lease for

**How it showed.** Seed 500430000 with `--mixed --unique`, at `e5d60b41`: a block lost three times with no fault (P21).

**Cause.** The COMMIT of a retry waited for no other lease, since leases are granted only if their rehearsals do not conflict. But a retry can write other rows than its rehearsal did.
Here a first try was [spared](../retries.md) with the rehearsal of an earlier block of its kind, which had other parameters. It wrote the row that the last try had read.

**Fix.** Such a COMMIT waits for a last try whose reads it would change (`Lease::spoils` in `core/src/leader/commit/leases.rs`), even after a run that had the site to itself.
If it is a last try too, it waits only if the row is not among its own, since the promise is for blocks that use the same rows.

**What is left.** Of a large COMMIT the leader knows only the range of its keys. If it is itself a last try, and that range has one of its own rows, it does not wait. Nor does a last try wait for an index's entry.

**Test.** `a_last_try_is_not_overtaken_by_a_retry_that_writes_another_row_than_before`, in `simulator/tests/promises/hot_sessions.rs`.

**Cost.** That COMMIT waits for up to 300 ms, and gives up its own lease. No format changes.
