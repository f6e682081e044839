# A repeat at another member booked twice while the first try was on its way

**Found by** an independent test of request ids.

**How it showed.** Two members each inserted a row under one id, 20 ms apart.

**Cause.** They shared no row, so the two rules did not order them, and the look for receipts was not made again at the commit. This had been judged to need a question to every member.

**Fix.** A write to a group fences a key that stands for its id, and reads it. The scheduler looks again before it commits. See [the rules](../a-model-of-request-ids.md), also for what is left.

**Siblings.** Either member first, blocks, large writes, and a block that has queued for rows, whose fence must have the key too.

**Cost.** No further round trip. One more span in a fence and a few more reads, only for a write to a group under an id. Both members need this release.

**Test.** The script of this name, and `members_race_under_one_id`.
