# A repeat at a lost port's heir took effect twice

**Who found it.** An independent check of the manual's limits.

**How it showed.** A port sold a slot under a request id, a holder got the row, and the port was lost. The repeat at the heir sold a second slot. It took no standby,
an heir other than the standby, or the loss of the heir in turn.

**Cause.** Ids went only to a standby, and rows to their holders. A retirement keeps the furthest copy of each table, so either could be there without the other.

**Fix.** A commit under an id leaves a **receipt** in each layout and owner that it has written, which lists all of those (`core/src/run/receipts.rs`). `Fragment::placed_as` places
it like those rows, so streams, reseeds, fills and gatherings carry it without knowing of it. The heir confirms a request if it has every receipt, runs it if it has none,
and otherwise gives the new `55T07`. A port with a standby leaves one more among its private rows, with the answers.

Receipts do not decide in two cases: the heir does not hold a group's rows, or the copy was amid a reseed, which sends receipts first. So each survivor reports its last update, and the
lineage keeps where each kept copy ends (`base/src/placement/cuts.rs`). Beyond that the request is in doubt.

An id's own row lists its site and parts too, for when it comes from a backup. The heir confirms it only if it has the receipt of each part that came from a copy.

| given up on paper | why |
| --- | --- |
| Send all ids to every holder, and keep the furthest | Every partner would get every id, and a home sends to all. Positions alone also say nothing after a second loss. |
| Write receipts as ordinary rows of the run | Each would need a fence at every eager peer, and terms in the late lane. They are added at the commit instead. |
| List the parts only in the id's own row | A restored id has no receipts, so its request would have looked lost, and run again. |
| Leave none in rows that have no copy | A copy that is added later would have the rows without them. |
| Put the answers into every receipt | An answer may show rows that the holder was never given. |

Format 10 would reject a receipt, so they wait for format 11. A new cluster used to begin in its program's older format, which would have left the default unsafe. Its sites now begin in 11,
and each change of placement names the format for those that join.

The simulator found one mistake in the first build. The comparison of copies walked on from the request ids into receipts that the site did not hold, and panicked. It now leaves receipts out.

**Cost.** One more row for 24 hours in each table and owner that a request writes, at every holder: the id and its fingerprints. With a standby the id's record is kept twice. At an heir, each request with an id takes one more look-up for
each table and owner that a retired port wrote. Throughput was not measured. With no standby the repeat gets `55T05`, and not its answer. A request of which part was kept must be mended by hand.

**What it missed.** [Restored requests](restored_request_repeats_at_heir.md), [changes of the schema](heir_runs_schema_request_again.md) and [writes to a group alone](heir_runs_group_request_again.md).

**Test.** `repeat_at_heir_doubles_surviving_effect.py`, `backup_confirms_write_that_copy_lacks.py` and `heir_runs_half_kept_request_again.py` in `tests/defects/takeover`. `tests/promises/takeovers.py` draws clusters at random.
In 51 of its takeovers, of 17,469 repeats none took effect twice or was confirmed without its effect, and all 3,258 that had been answered under `await_standby` got that answer. 1,795 got `55T07`. Before the fix, two takeovers had 477 faults.
