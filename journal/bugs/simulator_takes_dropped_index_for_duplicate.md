# The simulator took "the unique index was dropped again and again" for a claim of a duplicate

**How it showed.** Seed 800646015 with `--mixed --unique` failed Serializability: "Q822 was told of a duplicate that never was".

**Cause.** The model was wrong, and the store was right. A CREATE UNIQUE INDEX at site B began its validation three times.
Twice another client dropped the table (14.3 s and 15.3 s). The third time B had no leader, its lease was not renewed, and C dropped the provisional index (20.0 s).
The statement then gave up with `55000`, and had no effect. The check knew only the other `55000`, which refuses a write that repeats a value.

**Fix.** The simulator notes each drop of a provisional index that the disks show. That message is accepted if the request makes a unique index,
and one provisional index was dropped three times between the beginning and the end of its attempt. It does not check that the index was this request's own.
Any other `55000` is judged as before. So is this message without three drops, as in [index_after_stale_read_is_refused](index_after_stale_read_is_refused.md).

**Test.** The seed, which fails without the change and passes with it. There is no directed test.

**Cost.** None. Only the simulator's checks change, and every seed takes the same course.
