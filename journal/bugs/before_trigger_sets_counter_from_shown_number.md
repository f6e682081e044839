# A trigger stored a counter outright, and lost other sales

**Found by** an independent test of the core.

**How it showed.** Under `tidemark.counters`, a block wrote the number that it had been shown to another column, and a `BEFORE` trigger copied it to the counter. Of 50 slots 4 were sold, and 49 were left.

**Cause.** Only a statement's own assignments became differences.

**Fix.** If the number has moved since it was shown, an update whose `BEFORE` trigger may assign it gets `40001`. A trigger may if its function names the column, or uses the row as a whole.

**Siblings.** Comparing the row before and after the trigger would not do: it may assign what happens to be the true number. The script has that case, and a trigger on another column, which costs nothing.

**Cost.** A trigger that only reads the counter, or passes `NEW` to a function, makes it exact too.

**Test.** `tests/defects/bookings/before_trigger_sets_counter_from_shown_number.py`.
