# A reseed or a fill sent more than its holder could take

**How it showed.** Seed 92001449: a retirement was still at `fill` 60 s after the heal. Two reseeds had taken 22 and 36 s of that, on an idle link.

**Cause.** The writer sent its whole window at once, and the holder drops chunks while its backlog is full. It takes them only in order, so nothing more got through until the repeat
0.9 s later, which overflowed again. That seed has a backlog of 8,000 bytes and a window of 8 MB. On real nodes the backlog is the smaller only if they have little memory.

**Fix.** No more than half of a backlog is on its way (`Window::can_send`). The writer goes by its own limit, so a holder with less memory than its writer, or with several reseeds at once, can still overflow. That costs only time.

**Test.** `a_reseed_does_not_overflow_its_holders_backlog` in `simulator/tests/promises/stalls.rs`, which counts the chunks that are sent again. The seed passes too, though the fix has changed its course.

**Cost.** None from 1 GB of memory up. A smaller node has less of a reseed or a fill on its way at a time, and never under 1 MB.
