# A table was called whole beside a copy in mid-reseed

Class: wrong

**Found by** [seed 950010111](../last-seeds.md), and then staged on real processes.

**How it showed.** The kept copy of one table had rows from after the furthest end of the stream. Another table's copy had that end, and opened without its part of those transactions.

**Cause.** `Loss::is_whole` compared only the ends.

**Fix.** A survivor's end says whether it has rows of a reseed or a fill that may be later. If any such copy is kept, none of that site's rows is whole.
Every site works this out for itself, so the mark is sent only in format 12. Having the command close the rows was rejected: it sees the ends before they are final.

**Cost.** In that case all the port's tables wait for `--accept`.

**Test.** `tests/defects/placement/table_is_whole_beside_half_reseeded_copy.py`.
