# A block reported more lag than its `max_lag`

**Found by** an independent test of bookings.

**How it showed.** Under `max_lag = 0`, `SHOW tidemark.lag_ms` gave a lag after a block that wrote.

**Cause.** The leader counts from the arrival of the COMMIT, and the promise from the first query.

**Fix.** The session takes off the time between the two.

**Siblings.** A statement that a leader answers in an open block is corrected too.

**Cost.** None.

**Test.** The script of this name.
