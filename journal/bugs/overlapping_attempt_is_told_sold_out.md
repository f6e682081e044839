# An overlapping attempt was told "sold out" although its request took effect

**Found by** an independent test of request ids.

**How it showed.** In `tests/promises/two_owners.py`, one or two requests in 4,500, and only beside DDL. A review then staged it at will, with three attempts and no DDL.

**Cause.** A sell-out records its id at the owners that it has read, before its port has agreed. A slow attempt found that record under a referral that had since been withdrawn, and believed it. DDL only made attempts slow. An earlier guess, that a finished check went on after an unknown end, was wrong.

**Fix.** An owner's answer is given only once the port names that owner. See [the rules](../a-model-of-request-ids.md).

**Siblings.** A withdrawal's answer was believed in the same way. And a sell-out believed the first owner that it asked, although the next had the booking.

**Cost.** A repeat that an owner answers makes one more commit at its own site.

**Test.** The script of this name, `repeat_is_stopped_wherever_its_first_attempt_went`, and the model's `TrustReferredOwner`.
