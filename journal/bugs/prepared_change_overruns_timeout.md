# A change of the schema outlasts its timeout while it waits for a holder

It broke P50, by up to a second. No answer was wrong.

**How it showed.** `it_waits_behind_others_that_cannot_commit_unless_it_has_a_timeout` failed once writes began to wait for their holders. That wait was our first
suspect, but it only moved the start of the script. With a timeout of 0.4 s, a single change was still waiting after 0.9 s.

**Cause.** A prepared change that also writes rows waits a second for their holders to confirm the stream. It has left the scheduler by then, so nothing looked at
its deadline. The script had passed because a try happened to end near the timeout.

**Fix.** The leader keeps the client's deadline, and makes the change void if that ends during the wait (`Delivery::clear`). The client gets a refusal, with no effect.
The deadline is also logged with the change, in an optional field, so a new leader keeps to it (J62; `it_does_so_under_a_new_leader_too`).
Answering from the gateway at the deadline would be simpler, but the outcome would be unknown.

**What remains.** A change that has been proposed must still be decided, which takes a round trip.

**Test.** `a_timeout_ends_a_try_that_waits_for_the_holder`, in `simulator/tests/promises/long_waits.rs`, tries nine timeouts. It fails without the fix.
