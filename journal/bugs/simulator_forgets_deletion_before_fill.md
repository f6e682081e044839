# The simulator forgot a lost site's deletion from before a copy was filled

**How it showed.** Seed 530174002 with `--reshape --retire`, at `5461237f`, failed Serializability: a read found no row where the model had one.

**Cause.** The model was wrong, and the store was right. Site C added a row in the early lane and deleted it in the late lane. Seconds later the copy moved from D to A, and C was lost during that change.
A fill sends no row that was deleted before, so A stored no version of the key. The model then went by how far each lane had been seen to get at A.
That covered the insertion but not the deletion, so it took the deletion for lost, and blamed a read at D that had seen it.

**Fix.** The simulator notes each write that the site commits while another site has no copy and none is being added (`note_writes_before_copies`).
If that other site is a holder at the loss, and its stream ends cleanly, the write counts as kept. This only adds to the writes that must survive, and reads must still match the model exactly.
Writes during a switch are not noted, because the survivors may not follow the lost site there.

**Test.** The seed, which passes at that commit with the change. There is no directed test.

**Cost.** None. Only the simulator's checks change, and every seed takes the same course.
