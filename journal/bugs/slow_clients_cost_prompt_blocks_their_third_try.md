# Slow clients cost prompt blocks their third try

**Found by** an independent test of overload.

**How it showed.** With two lanes, beside clients that paused for 0.25 s, a prompt block waited 2 s for its third try and lost it.

**Cause.** After a last try had held the late clock, no other could begin for four times as long. Behind two slow ones, a request ran out of time and went on with no lease.

**Fix.** A last try says whether its client took under 50 ms in the try before. Such a one waits only for the rests that others like it have brought. A client that was prompt and then pauses
brings a rest for all, so the clock is held no more than two fifths of the time. Format 12 skips the field, and under its leader all wait as before.

**Siblings.** Slow clients' third tries can still lose behind each other. The promise is for prompt ones.

**Cost.** One optional field in a last try's request.

**Test.** The script.
