# An example said "Nothing was written" of a booking that was

**How it showed.** The first answer was lost, and every repeat got `55T01` until the program gave up.

**Cause.** It reported only the last attempt's error, and dropped the request id.

**Fix.** All four remember an unknown outcome. If they then give up, they say that the slot may be booked, and give the id.

**Test.** `tests/defects/sessions/example_denies_booking_that_it_made.py`, which does not run the Rust example.

**Cost.** None known.
