# A joining site that is left at `switch` keeps a lost site from being retired

**Not fixed.** The fault is in the store and in `tidemark retire`. The run shows no wrong answer and no lost write, but the outage does not end by itself.

**How it showed.** Seed 804278008 with `--reshape --retire`, at `a5c2d1e2`: "after 60s with no fault, the retirement has not ended".

**Cause.** Change 13, which B coordinated, added the site C. B settled it at 14.53 s, and 18 ms later began change 17, which kept the placement and so had the one step `settled`.
A adopted both. C had adopted neither when it ceased to hear B at 14.56 s, and then B was lost.

C takes `settled`, or a new change, only from the coordinator (`Adopter::hear_step` and `hear_change`). So it stays at `switch`, where it is still joining and serves nobody. By A's plan it is a full member.
The simulator's operator waits for every survivor to serve or to have the plan in force (`standing_without`, in `simulator/src/losing.rs`), and so never asks for B's removal.
`Job::remains`, in `tidemark/src/commands/retire/mod.rs`, has the same condition. So `tidemark retire` would fail with "C has no leader" and change nothing, however often it is run.
Until then C serves no client, and B's rows have no writer.

**A likely way out, which was not tried.** Run `tidemark apply` with the file that is in force and with `--timeout`. B does not answer, so the command puts that file in force again, as a change of one step that A coordinates.
C accepts that at `switch`, since it follows on from the placement that C has switched to, and then serves. The command times out waiting for B. Then run `tidemark retire` again.

**How sure.** The trace and the code agree on why the run is stuck. What the two commands do was read from their code, and not run. The failure ends the run early, so its final state was not checked.

**What would mend it.** `retire` could have a survivor repeat the plan in force when a member is still joining, as `repeat_removal` does for a missed removal. That was not tried.

**Test.** `simulate --seed 804278008 --reshape --retire`, which fails. CI runs it as an expected failure, in `simulator/tests/seeds.rs`.
