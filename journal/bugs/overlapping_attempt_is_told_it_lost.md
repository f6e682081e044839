# An overlapping attempt was told that it had lost

**How it showed.** Two blocks had one request id, and the later waited at `FOR UPDATE` while the first committed. It got `40001`, where the manual promises `55T05`.

**Cause.** The leader now tells a queued block that its answers no longer hold, and the session ended it there without asking about the id.

**Fix.** That verdict goes through the check of the id, as one from the node does. Found by [a review](../review-of-the-commit-path.md), before any release.

**Test.** `tests/defects/sessions/overlapping_attempt_is_told_it_lost.py`.
