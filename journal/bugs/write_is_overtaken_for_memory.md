# A write that waits for memory is overtaken by later ones

**How it showed.** Seed 800336045 with `--retire`. At a site whose copies were 10 s behind, a long write waited 3.5 s for memory, and then its own 2 s for the other site. Several later writes got memory meanwhile.

**Cause.** A write that has been turned away runs again only when three quarters of the pool are free (`LongRuns::next`, `is_mostly_free`). A newcomer takes what it needs at once, if that is there.
Beside a slow site each keeps its memory for 2 s, so a thin stream of them keeps the pool from ever being that free. In a script, with two a second, a large write that needed no other site was refused after 17 s.

**The check is right.** It demands that the queue for memory moves, and [deploying](../../docs/deploying.md) says that large transactions take turns.

**Fix.** Once a write has been turned away, its role's later ones get no memory until it has had its run (`core/src/leader/commit/long/memory_queue.rs`). They still run, so one that needs under 256 KiB is not held up.
Strict order would let one endless function stop the role's other large writes. So they may go ahead while a run that crowded the older one out is still going, and once its own run has lasted a second longer than its earlier ones.

**Cost.** A write of over 256 KiB may wait behind a larger one, where it used to slip past.

**Test.** `those_that_come_later_do_not_overtake_it`, in `simulator/tests/promises/long_waits.rs`. It has the load of the test that demanded the long wait.
