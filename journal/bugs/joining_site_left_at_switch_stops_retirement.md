# A joining site that is left at `switch` keeps a lost site from being retired

**How it showed.** Seed 804278008 with `--reshape --retire`, at `a5c2d1e2`: "after 60s with no fault, the retirement has not ended".

**Cause.** Change 13, which B coordinated, added the site C. B settled it at 14.53 s, and 18 ms later began change 17, which kept the placement and so had the one step `settled`.
A adopted both. C had adopted neither when it ceased to hear B at 14.56 s, and then B was lost.

C takes `settled`, or a new change, only from the coordinator (`Adopter::hear_step` and `hear_change`). So it stays at `switch`, where it is still joining and serves nobody. By A's plan it is a full member.
The simulator's operator waits for every survivor to serve or to have the plan in force (`standing_without`, in `simulator/src/losing.rs`), and so never asks for B's removal.
`Job::remains`, in `tidemark/src/commands/retire/mod.rs`, has the same condition. So `tidemark retire` would fail with "C has no leader" and change nothing, however often it is run.
Until then C serves no client, and B's rows have no writer.

**Fix.** A survivor at `switch` counts for the removal, which moves it on. The command and the simulator share that rule (`core/src/remains.rs`), where each had a copy.
Losing the coordinator at each step, with each survivor deaf in turn, then showed three more of the kind:

- The *admin* site is the one left at `switch`, and another has the lost coordinator's next change. It waited for that one to report the older change. A later change now counts as having switched (`Coordinator::switched_without`).
- Only a site that is no admin has heard of the last change. The removal got the same number, and that site ignored it. Numbers now start above all that any site has heard of.
- Only such a site has heard of an idle site's removal. `retire` now repeats that removal first.

**What was not taken.** Any admin site could pass on a settled change whose coordinator is silent. That is 22 lines and mends the seed, but only for changes of one step, and it adds a second source of changes to the protocol.

**Test.** `simulator/tests/promises/lost_coordinators.rs`, `tidemark/tests/lost_port.rs`, and the seed.

**Since [the control log](../control-log.md)** any site passes the step on, so a cut link no longer leaves a site at the switch. `promises/lost_coordinators.rs` holds it there instead.

**Is that as strict as the script that first showed it on real nodes?** An independent reading found it so for the protocol, and not quite for the command.
`..._although_a_joining_site_has_missed_its_next_change` asserts the same standing, with both kinds of second change, gives the retirement one try where the script gave three,
and demands the rows as well as writes at the heir and at the new site. But it asks the core, and half of the bug was in `tidemark retire`.

`tests/defects/placement/joining_site_left_at_switch_stops_retirement.py` closes that gap, with real nodes and the real command. Its joining site also enters a group with the
coordinator, while a copy of that group's rows is dropped. A writer of such rows does not settle without word from the others, so the site stays at `switch` for as long as the coordinator is lost.
The script asserts that standing, tries both kinds of second `apply`, gives `retire` one try, and demands the rows and both writes.
With the old condition put back by hand, so that the command passes over a leader that does not serve, it says `DEFECT`.
