# Two garbled messages made a member set its sound store aside

**How it showed.** At `4c7edf24`, the fuzzer's `peer` target failed at seeds 33 and 30306 with "set a sound store aside". The bug is older than that commit: a change of timing brought it within the 200 seeds of the test.

**Cause.** One byte of a member's digest was changed on its way to the leader, which then told the member that it was outvoted. The member looks at its rows again for just that case. But one byte of
the majority's digest in that second message was changed too, and the member asked only whether its rows differed from it. Sound rows differ from every garbled digest.

**Fix.** The verdict also carries the member's own digest, as the leader heard it. The member gives up its store only if its second look gives exactly that digest, and not the majority's.
Asking the other members, or waiting for a second verdict, would have let a wrong member serve for longer.

**Test.** `a_sound_member_keeps_its_store_although_its_answer_and_the_verdict_on_it_are_both_garbled` in `crates/simulator/tests/promises/comparing.rs`.

**Cost.** One more digest in a rare message. A member whose wrong digest changes between the two looks is not rebuilt at that try. The leader reports it all the same, and tries again.
A question and its verdict that were both garbled so as to give the same wrong digest would still convince a member.
