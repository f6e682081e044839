# An overloaded site gets other ports' bookings refused (open)

**Found by** [overloading a site on one core](../overload-on-one-core.md).

**How it shows.** While one port has far more blocks than it can do, its partners' bookings that read its rows exactly get `55T02`. So do some of its own writes, and a few get `40003` or `55T01`.

**Cause.** The busy site stands at each turn for as long as it may, 600 ms, and leases add to that. Its marks then trail by over a second, and its partners' turns wait for them.
The other two codes seem to come from turns of the leader's thread that are as long as an election timeout. That has not been traced.

**What was tried.** Four other causes are fixed. Granting no lease to a clock that is 300 or 600 ms behind made no clear difference, but that was tried before [free rows](free_rows_hold_the_clock.md) were fixed.
Since blocks wait for a window and hold no clock for long, five runs on three cores had 0, 2, 24, 35 and 72 of `55T02`, where one had 353 before, and neither of the other two codes.
Since new blocks wait at [the door](../the-door.md), three runs on four cores had only `53T01`. It stays open until it has also passed on a busy machine, since a surge's first second is not held back.
It does not: with four such ports on one core, 2 runs of 11 pass. [Two changes to the door made it worse](../what-refuses-a-block.md#what-it-costs), of which one is taken out and the other narrowed.
With [one door](../one-door.md), two runs of three passed on shared cores, and the third had 46 of `55T02`.
Since [a late clock no longer stands for a late partner in a crowd](../blocks-beside-a-starved-port.md), four runs of four passed, on six shared cores. It has not been run with four such ports on one core.

**Test.** `tests/defects/core/overloaded_site_gets_others_refused.py`, which is expected to fail.
