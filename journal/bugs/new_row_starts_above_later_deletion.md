# A new row's version can count a deletion that comes later (open)

**How it showed.** Once in 448,120 checks of `verify --beside`, among 100 ports on separate machines at `a395f9a8`. A new row had version 3, although the first deletion from that table and owner stood 0.2 s later in the serial order, in the other lane.

**Cause, by reading.** `Frontier::deleted` keeps the highest deleted version with no position. An early deletion is logged ahead of the late clock, so a late insert that runs after it starts above it.

**What it costs.** The number is higher than [the manual](../../docs/tables.md#row-versions) says, and the same at every copy. It is never too low, so no compare-and-set can win by it, and no write is lost.

**Why it is open.** It was found just before the release. The floor would need a position, or else such an insert would have to run early, and both change what a booking does.
`check_first_version` in `verify` is left as strict, so it can fail on this if a table's first deletion meets an insert in the other lane.

**Test.** It has no script: the insert must run after the deletion is logged, and before it is answered.
