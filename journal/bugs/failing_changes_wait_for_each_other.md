# Changes of the schema that cannot commit wait for each other's tries

**How it showed.** Seed 540168015 with `--retire --schema`, at `826a1c25`. Two changes of the schema, each of which also wrote a row, were sent to one site together. They were refused after 4.8 and 6.1 s.

**Cause.** The holder of those rows was being reseeded. It granted the fences, but confirmed no more of the stream. A prepared change waits 1 s for that, and is then given up (`core/src/leader/control/schema/delivery.rs`).
Its node sends it once more, with a new 2 s (`Gateway::note_decided`). A site prepares one change at a time, so the two took turns: four tries of 1.3 s or more.

**The check is right.** It allows time for each rival that is not refused, as [the SQL reference](../../docs/sql.md) does: a change may queue behind others "as long as they keep committing". Here none did.

**What was tried.** A change that is given up also puts off the deadlines of those in the queue (`Scheduler::follow_schema`). Leaving that out cured neither the seed nor the script, and was not kept.
To deny the second try its time would refuse changes whose holder was behind only for a moment.

**Fix.** Both together. A change that its site gives up puts off no deadline there, and its second try has only what is left of the 2 s since the queue last moved. A first try takes about 1.3 s, so one that has not queued still gets both.

**Cost.** A change that has queued behind one that was given up may get one try, or none.

**Test.** `changes_that_cannot_commit_give_each_other_no_more_time`, in `simulator/tests/promises/long_waits.rs`. All four are refused within 4 s, where the first took 6.3.
The test before it shows that one alone is refused within 4 s.
