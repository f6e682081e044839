# Changes of the schema that cannot commit wait for each other's tries

**Not fixed: [a stated limit](../limits-of-the-design.md).** It is part of [waits_outlast_two_seconds](waits_outlast_two_seconds.md). It costs only time.

**How it showed.** Seed 540168015 with `--retire --schema`, at `826a1c25`. Two changes of the schema, each of which also wrote a row, were sent to one site together. They were refused after 4.8 and 6.1 s.

**Cause.** The holder of those rows was being reseeded. It granted the fences, but confirmed no more of the stream. A prepared change waits 1 s for that, and is then given up (`core/src/leader/control/schema/delivery.rs`).
Its node sends it once more, with a new 2 s (`Gateway::note_decided`). A site prepares one change at a time, so the two took turns: four tries of 1.3 s or more.

**The check is right.** It allows time for each rival that is not refused, as [the SQL reference](../../docs/sql.md) does: a change may queue behind others "as long as they keep committing". Here none did.

**What was tried.** A change that is given up also puts off the deadlines of those in the queue (`Scheduler::follow_schema`). Leaving that out cured neither the seed nor the script, and was not kept.
To deny the second try its time would refuse changes whose holder was behind only for a moment, and was not built.

**Test.** `it_waits_behind_others_that_cannot_commit_unless_it_has_a_timeout`, in `simulator/tests/promises/long_waits.rs`, which tests the limit as it is stated. Of its four changes, the first is refused after 6.3 s.
The test before it shows that one alone is refused within 4 s.
