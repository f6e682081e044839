# Another request under a used id was told that it had committed

**How it showed.** A pipeline began like the one that had used its id, and then had a statement or a value that failed at Parse or Bind. It got `55T05`, and not `55T06` (P75).
So did a query string that had only the first statements of the earlier one, if it failed on its own node.

**Cause.** The leader was shown the calls that there were, in a program that does not commit. It takes such a program for the start of a block, which is a repeat if the first attempt began so.

**Fix.** An id now says when its client has asked to commit, and the calls must then be all those of the first attempt. And if a statement fails that the first attempt
did not have, or with values that its types cannot read either, the calls before it no longer pass for a repeat.

That left two ways, which a review found. An id knew only its first 15 calls and statements, so a request that differed later still passed. It now knows them all.
And a request that ends in any other error, such as that of a SET, is now told that error: its first calls do not show that it is a repeat.

**Test.** `tests/defects/sessions/other_request_is_told_it_committed.py`.

**Cost.** One more field on the way to the leader. A record grows with its transaction: by 17 to 51 bytes for each call, and about 12 for each different statement.
So a block of a few hundred calls now counts towards [a limited role's quota](answers_under_request_ids_have_no_quota.md).
