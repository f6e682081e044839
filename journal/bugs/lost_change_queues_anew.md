# A change of the schema queued for longer than its 15 s

**How it showed.** Seed 603 at `9ceca7c`: a change of a role with no timeout was answered after 24 s.

**Cause.** It had queued for 10 s, was prepared, and lost its number to another site's change. Its gateway sent it again, and the leader counted the
15 s from that second arrival.

**Fix.** They are counted from the first try (`Scheduler::follow_schema`).

**Test.** Only the seeds' check of punctuality, which found it. It has no script.

**Cost.** Such a change is now refused (`57014`) where it might have committed later.
