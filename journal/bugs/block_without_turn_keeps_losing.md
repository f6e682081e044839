# A block that gets no turn keeps losing

**Open.** Each loss is a `40001`, with no effect. A review of the manual's exceptions listed it (P21).

**Cause.** A retry's lease covers the rows that its last try wrote, and what a rehearsal of that try reads. [Large and long blocks](large_block_keeps_losing.md) get one for their last try. These are left:

- A block with DDL. Its COMMIT waits for every site's fence, and any wait ends a lease. The fence would have to come before the block's first statement, and keep all sites' writers waiting for one client.
- A row that the block only reads, in a large statement or from the first long one on. No rehearsal shows it. It [gets into the turn](long_block_turn_misses_its_row.md) once it has caused a loss,
  unless it is another site's, or its statement had read 256 rows before it.
- A block that takes longer than the longest turn, 300 ms. Other sites take a clock that stands much longer for stalled.

`53T01` at a row that more blocks want than it can serve has no fix: a row serves one block at a time, so the excess must be refused or wait without bound.

**Test.** `tests/defects/sessions/block_without_turn_keeps_losing.py`, which is expected to fail, has the block with DDL.
