# A leader spun while a long write that held keys never got to run

**How it showed.** `simulate --carry`, seeds 910003922 and 910012067 at `7c3033ae`: "spins: it keeps asking to be polled, and does nothing".
A debugger's trace of the first showed the same 25 long transactions looked at in every poll, and none started. The second was not traced that far.

**Cause.** Until the holder of keys had begun its run, each poll woke every transaction that waited for capacity. They are looked at oldest first,
and a poll may look at only so many. With that many older ones, the holder's turn never came, and the writes that needed its keys waited too.
These seeds allow 25 looks in a poll, and a real node 3,750 or more.

**Fix.** Only the holder is woken.

**Test.** `a_run_that_holds_keys_is_not_kept_from_running_by_older_ones_that_wait`, which also plants the old way and sees the spin.
