# A leader spins while a long write waits to run on its keys

**How it showed.** A simulated leader with one lane asked for poll after poll, and did nothing in them.

**Cause.** A long write that has taken a hold on keys waits until the store has their last writes. It was woken at every poll to look. At a tide, anything
woken makes a batch, during which latecomers get no first run. They still counted as work, so the next poll came at once.

**Fix.** The scheduler looks at the overlay itself, and wakes the write only when it can run.

**Test.** None of its own. Two scripts with slow disks at a held tide passed without the fix too, and were not kept. The simulator's check for spins found it, in seeds 262 and 418 of `4c7edf24`, which pass with only this fix.
