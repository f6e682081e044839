# A block booked a group's row twice under one id

**Found by** an independent test of request ids.

**How it showed.** An ORM's booking was forwarded to one member, and repeated at the other. The repeat was shown 49 for 50, wrote 48, and committed.

**Cause.** The first attempt's receipt was found, but whole blocks were compared, so the repeat counted as another request.

**Fix.** An attempt that has been shown answers is known by its first query, and receipts are looked for before any answer that could show them. See [the rules](../a-model-of-request-ids.md).

**Siblings.** The group may be read only at a later query. The leader is now asked again for each further owner that an attempt could have written.

**Cost.** That question, at the block's own site. Two different blocks with one id and one first query can no longer run at two members.

**Test.** The script of this name, and `repeat_is_stopped_wherever_its_first_attempt_went`.
