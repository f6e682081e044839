# A plain read had to wait during repeated reseeds

**Found by** `simulate --lines --seed 1200152407` at `0ccc6dbd`, where it was traced.

**How it showed.** A standby refused to read its port's rows without waiting, although it had complete snapshots of them.

**Cause.** A reseed leaves a gap that starts where its writer last stopped any read, since a snapshot is kept there. The port had prepared a change of the schema with a request id, in a late lane that trailed.
No mark or fence binds an id, so the standby had kept no snapshot that early. The gap began there all the same, and reads that it sent back found none.

**Fix.** Prepared rows count for a gap's start only if they have a row that is read here. From format 13, since it changes how the log is applied.

**Siblings.** [Seed 970001908](../last-seeds.md) has the same signs, and was not run again.

**Cost.** None.

**Test.** That seed passes at its commit with this change. `a_reseeds_gap_does_not_start_at_a_prepared_request_id`, in `crates/core/src/site/frontier/tests.rs`.
