# A write that waits for memory is overtaken by later ones

**Not fixed: [a stated limit](../limits-of-the-design.md).** It is part of [waits_outlast_two_seconds](waits_outlast_two_seconds.md). It costs time, and at worst a refusal that has no effect.

**How it showed.** Seed 800336045 with `--retire`. At a site whose copies were 10 s behind, a long write waited 3.5 s for memory, and then its own 2 s for the other site. Several later writes got memory meanwhile.

**Cause.** A write that has been turned away runs again only when three quarters of the pool are free (`LongRuns::next`, `is_mostly_free`). A newcomer takes what it needs at once, if that is there.
Beside a slow site each keeps its memory for 2 s, so a thin stream of them keeps the pool from ever being that free. In a script, with two a second, a large write that needed no other site was refused after 17 s.

**The check is right.** It demands that the queue for memory moves, and [deploying](../../docs/deploying.md) says that large transactions take turns.

**What was tried.** No fix. Newcomers would have to wait behind those that were turned away, which would put every long write behind the slow site.

**Test.** `those_that_come_later_keep_it_waiting_unless_it_has_a_timeout`, in `simulator/tests/promises/long_waits.rs`, which tests the limit as it is stated. The test before it shows that the write ends if none comes later.
