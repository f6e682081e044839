# A refused request had used its id up at another owner

**Found by** the replay test with guests, seed 1187276790.

**How it showed.** A block that wrote nothing got `57014`, and its repeat heard `55T05`, that it had committed.

**Cause.** Such a request has its id used up at each owner that it has read, and last at its own site. A timeout or a refusal between two of those steps was reported as if none had been taken.

**Fix.** After the first record, any failure is `40003`.

**Test.** `a_request_whose_id_an_owner_has_used_up_is_not_said_to_have_failed`, in the simulator.
