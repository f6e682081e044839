# `each` refuses safe statements that use the clock and a function

**Found by** an independent attempt to break [the fix](each_samples_by_clock_in_other_shapes.md) that caused it.

**How it shows.** `SET n = price(id, now())` gets `0A000`, before any site begins. So does an owner from an immutable function, beside another function that reads the clock.

**Cause.** Whether the clock is read or passed is known for a whole statement, and not for each callee and argument.

No fix was tried. The wrong rows that came before were worse.

**Test.** The script of this name.

**Since then** [all parts have one time](../one-time-for-each.md), and these statements run.
