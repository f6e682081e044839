# A repeated block was refused after a change of placement

**How it showed.** A committed block was repeated under its id after `apply` had dropped a copy that its first statement read, or taken its site
out of a group that it wrote. It got `55T03` or `42501` at every retry, and never `55T05` (P74, P118). A handover did the same.

**Cause.** A block runs on its own node before the leader is asked about its id. The session asked after a SQL error, but not when the store stopped the run.

**Fix.** It asks then too (`LocalResult::StoppedUnlessRepeat`), and gives the refusal only if the id is unused or the leader cannot be asked.

**Test.** `tests/defects/sessions/repeat_is_refused_after_apply.py`.

**Cost.** Under an id, such a refusal takes a round trip to the leader.
