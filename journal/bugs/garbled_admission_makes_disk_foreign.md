# A garbled admission makes a new disk foreign

**Found by** the fuzzer of peers' messages.

**How it showed.** A node stopped with "its rows and its log come from different clusters". That input holds only at its own commit, and we have not replayed it.
To garble each of a new group's first 60 messages with its id did not bring the error back. That also takes lost hellos, as in the test.

**Cause.** A new log keeps the first id that it is given. It refused an admission's id if the sender's hellos had another, but took it if they had none yet, as just after the founding.

**Fix.** It takes the id only once the sender's hellos have the same. A node that is told of a trimmed log still takes the id from one hello, and we have not made that fail.
Frames have checksums, so only a bug or bad memory at a peer could send either.

**Cost.** A new site's member may be admitted one heartbeat later.

**Test.** `a_new_log_takes_no_id_from_a_garbled_admission_that_comes_before_any_hello_with_one`.
