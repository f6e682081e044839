# A site that had just been removed said that its copy differed

**How it showed.** Seed 320102000 with `--retire`. A site was retired as lost although it was running and connected. Just after its removal it reported `copies differ`, and kept its copy.
No survivor raised an alarm, and no survivor's rows were wrong.

**Cause.** It had asked the owner for a digest, at a position that its fences guarded. The question waited there for the owner's clock. Meanwhile the owner removed the asker,
and wrote before that position with no fence. The right to ask was checked only when the question arrived.

**Fix.** It is checked again before the answer is sent (`core/src/compare/responder.rs`). A removed site is told that no digest is available.

**Test.** `a_site_that_is_removed_while_its_question_waits_gets_no_digest`, in `simulator/tests/promises/comparing.rs`.

**Cost.** None.
