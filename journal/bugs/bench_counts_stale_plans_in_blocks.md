# `bench` counts stale plans in blocks, under faults

**Found by** earlier runs of `bench --style orm` and `locking`, which blamed blocks that write nothing, without checking.

**What they are.** `bench` now says how many of the stale bookings sold a slot. With a leader killed, a port cut off for 7 s and a port killed, it counted 64 stale of 9,692 in `orm`, and 64 of 9,822 in `locking`.
None sold a slot. An independent test of the core found the same of 10,012 stored bookings. So each was a block of plain SELECTs that found its slot taken or no room, and then sent COMMIT.

**Why that stays.** The store cannot tell such a block from any other read, and a port that is cut off has promised to go on answering reads. A block that writes, or uses FOR UPDATE, is checked.
They are still counted, since the count shows what a client was told.

**Test.** `bench_orm` and `bench_locking` of `tests/promises/run`.
