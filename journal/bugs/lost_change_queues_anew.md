# A change of the schema queued for longer than its 15 s

**How it showed.** Seed 603 at `9ceca7c`: a change of a role with no timeout was answered after 24 s.

**Cause.** It had queued for 10 s, was prepared, and lost its number to another site's change. Its gateway sent it again, and the leader counted the
15 s from that second arrival.

**Fix.** They are counted from the first try (`Scheduler::follow_schema`).

Seed 83010716 with `--reshape` at `6fd4f47` showed a relative. The time that a change gets for its fence on the catalog was given again after each
step of a change of placement, ten times in that run. It now gets 2 s for that in all (`SchemaQueue::judge`).

**Test.** `a_change_that_loses_its_number_to_another_site_gets_no_more_time_to_queue` in `simulator/tests/promises/schema_changes.rs`, where the change takes 27 s
if the time counts from its second arrival. The relative has only the seeds' check of punctuality, which found both.

**Cost.** Such a change is now refused (`57014`) where it might have committed later.
