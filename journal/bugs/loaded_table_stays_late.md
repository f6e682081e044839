# A table that was only loaded stays in the late lane

**How it showed.** In a third of the runs of `sessions/outages.rs`, `plans` was late. Under `outages = "carry"` such a table cannot be read past a lost port's mark, and with no fault each booking takes a turn for it.

**Cause.** Under `"carry"` five writes are enough for a choice, so the loading of the tables can make all of them late. The search then moved only tables that had been written lately.
One that bookings consult and nobody writes was never looked at again.

**Fix.** The search also tries to move the late tables that other sites' writers read (`chooser/costs.rs`). One that nobody reads or writes still stays.

A move to the early lane takes time, and the port may be lost first. So the five writes now count only once a writer has read another site's rows (`chooser/decider.rs`).

**Cost.** Under `"carry"`, sites whose writers read no copies take two lanes after 100 writes, and not five.

**Not confirmed.** In CI, `under_carry_a_booking_that_reads_a_lost_port_commits` got `55T02` for 120 s. Its output did not show the lanes, and ten tries on real nodes did not repeat it, so that this was its cause is inferred.

**Test.** `a_table_that_became_late_while_it_was_loaded_goes_early_once_it_is_only_consulted`, in `chooser/costs.rs`. The second part has no test of its own.
