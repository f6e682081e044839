# The repeat of a forwarded block read its own first attempt

**Found by** an independent test of request ids.

**How it showed.** It was told "sold out" by its own booking, or wrote the next number and got `55T06`.

**Cause.** The port heeded its referral and the receipts in its copies only for a commit.

**Fix.** It heeds both before any answer, the referral from format 13 on. A block remembers what it has had withdrawn.

**Siblings.** A port with no copy, and a call that now fails at its own site, which gets the first answer.

**Cost.** The retry of a forwarded block that has lost pays one more round trip, and is refused at its first query if that owner is out of reach.

**Test.** The script of this name, and `repeat_is_stopped_wherever_its_first_attempt_went`.
