# A holder that had lost updates went on without them, and answered wrongly

**Who found it.** We did, by trying the neighbours of [a site on an older term](site_on_older_term_stays_cut_off.md).

**How it showed.** A held B's rows 1 and 2, and went back to a disk that had only the first. B wrote row 3. A's copy stood still, and after B's restart an exact read at A gave 1 and 3.
`--accept-loss` takes a site back in the same way.

**Cause.** A writer trims what a holder has confirmed, and its sender passes over those numbers as records that were for others. It never asked whether the holder still had them.

**Fix.** A holder that reports less than it has confirmed gets no more of the stream (`Outbox::has_gone_back`). A replaced leader may report that too, so the writer acts only after 2 s. It then reseeds the holder with all that it has ever written.

A reseed merges versions, and the writer may have forgotten the deletions. So it ends with a *roll* of the keys in each fragment that has had any, and the holder deletes the rest (`reseed/roll.rs`).
The roll is taken where the writer's own copy is complete, so it spares a group's rows that the writer has yet to get.
Emptying the copy first was given up on paper: it would lose those rows, and leave a standby with nothing meanwhile.

**Cost.** One optional field in a reseed's chunk, in format 11. In format 10 the copy stands still until `tidemark upgrade`. The holder's feed has a gap, as after any reseed.
An eager copy could still [answer with its old rows meanwhile](rolled_back_holder_reads_stale_eager_copy.md), which was fixed later.

**Test.** `tests/defects/disks/rolled_back_holder_skips_updates.py`, and `a_holder_that_has_gone_back_gets_again_what_it_had_confirmed` in the simulator.
