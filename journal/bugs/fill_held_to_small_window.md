# A fill left an idle link unused

**How it showed.** Seeds 7013749, and 84090937 and 84010239 with `--retire`: a retirement was still at `fill` 60 s after the heal, or nearly so.

**Cause.** A fill kept at most an eighth of a stream's window unconfirmed, so as not to queue ahead of the stream. With those seeds' window of 4,000 bytes
that was one or two chunks for each round trip, on a link that carried nothing else.

**Fix.** It may use a whole window while its oldest unconfirmed chunk is no older than the planned round trip and a heartbeat, since nothing can have queued then.
Otherwise it keeps to the eighth. `fill_rows_per_second` bounds it as before.

**Test.** `a_fill_whose_chunks_are_confirmed_promptly_is_not_held_to_an_eighth_of_the_window` in `simulator/tests/promises/stalls.rs`, which took 8.5 s and must take under 4.

**Cost.** At the usual pace, 200 ms of a fill are 1.5 MB. So on a narrow link that much can get ahead of the stream, where 1 MB could.
