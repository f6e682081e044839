# With a standby, a block's third try lost because it added a private row

**How it showed.** "With no fault, a block keeps losing", in a simulated cluster with two lanes in which each site was the other's standby. The last try had its lease, and its COMMIT
then waited for the grant of a new fence, which ended the lease.

**Cause.** [An earlier bug](last_try_loses_by_new_private_row.md) came back. Its fix fences whole each fragment that no other site holds, and a standby holds them all.

**Fix.** A fragment that only report copies hold, as a standby's are, counts as private there (`LateLane::needs`).

**Cost.** While such a last try waits for its lease and runs, readers of those report copies may see the whole fragment as fenced, and not only its rows.

**Test.** `it_keeps_its_lease_too_if_a_standby_has_the_private_rows` in `simulator/tests/promises/lanes/leases.rs`.
