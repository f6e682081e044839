# A new way skips records that were trimmed

Class: loss

**Found by:** a simulator seed, before any release had it.

**How it showed:** a holder returned with a new leader after its stream had been cut short. It silently lacked 22 of 40 rows, and was never reseeded.

**Cause:** the new leader's key for relays changed the stream's way, and the cursor went back in the middle of `Sender::send`. That then went on from the
first record that was still kept. Only a comment said that `begin_reseeds` must look in between.

**Fix:** `send` itself passes over a holder that needs records which are gone, whatever has made it go back.

**Test:** `a_holder_that_returns_with_a_new_leader_skips_no_record_that_was_trimmed_meanwhile` in `simulator/tests/promises/reseeds.rs`.
