# Standing fences trailed the time at a port whose clock is fast

**How it showed.** One of the simulator's seeds under `"carry"` never came to rest. At one port the time was nearly always past the others' standing fences, and its clock was up to 94 ms behind.

**Cause.** The others hear a fast clock's time one trip late, so their marks come that much later by it. Among few sites the lead has slack for that. Among many it has none, and a quiet holder that just misses a mark waits a whole phase.

**Fix.** Among many sites under `"carry"`, a writer adds its holders' greatest lead in time to its `MarkDelay`. That is at most one trip and a step, and a slow link does not count.
Under the other policy such a port's copies still look that much older.

**Test.** `standing_fences_keep_ahead_of_the_time_at_a_port_whose_clock_is_fast`. The fences trailed by up to 58 ms there, and now by 13.
