# A long read was refused at a healthy copy

**How it showed.** A read that worked for over six seconds before it came to a report copy always got `55T02`, or with a timeout began again for ever.

**Cause.** It pinned only the position at which it stood. The copy sent it back a little, to a position that had left the window of history meanwhile.

**Fix.** After about 10 ms of work, a read also pins every position to which a mark, a fence or a gap of its view could send it (`View::pin_limits`).

**Test.** `a_read_that_outlasts_the_window_before_it_comes_to_a_copy_is_answered` in `simulator/tests/promises/slow_copies.rs`.

**Cost.** A long read keeps several snapshots, which are as close together as the copies' lags.
