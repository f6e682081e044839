# A table that was only loaded stays in the late lane

**How it showed.** In a third of the runs of `sessions/outages.rs`, `plans` was late. Under `outages = "carry"` such a table cannot be read past a lost port's mark, and with no fault each booking takes a turn for it.

**Cause.** Under `"carry"` five writes are enough for a choice, so the loading of the tables can make all of them late. The search then moved only tables that had been written lately.
One that bookings consult and nobody writes was never looked at again.

**Fix.** The search also tries to move the late tables that other sites' writers read (`chooser/costs.rs`). One that nobody reads or writes still stays.

**Test.** `a_table_that_became_late_while_it_was_loaded_goes_early_once_it_is_only_consulted`, in the same file.
