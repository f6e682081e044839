# A last try that adds a row to a table with an eager peer could lose

**How it showed.** A review of the journal found it, as what [an earlier fix](last_try_loses_on_new_key_of_copied_early_table.md) had left (P21).

**Cause.** The lease had a fence for the key that the try before had added. The COMMIT added another, such as the next of a sequence, and waited a round trip for a new fence. That ended its lease.

**Fix.** A last try fences the whole of each fragment to which its rehearsal added a row, as it does for an index (`Transaction::leased_whole`).

**Cost.** The peers' writers that read that fragment wait for the lease, which is 300 ms at most. A last try that only changes rows still fences only those.

**Test.** `a_last_try_that_adds_a_row_with_an_eager_peer_needs_no_new_fence`, in `simulator/tests/promises/lanes/leases.rs`.
