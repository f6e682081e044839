# A site that settled could erase a write that only it had read

**How it showed.** In the simulator. A change moves a copy from M to N. The owner has switched, and M has yet to hear of that. The owner's next write reaches M, where it is read, and never N. M then switches, settles and erases its copy,
and the owner is lost for good. `retire` kept N's copy, and named the table as incomplete. But P121 promises to keep whatever any survivor has read.

**Cause.** A writer was ready for `settled` once its holders had its stream up to its own switch. A site that switches later may have read beyond that.

**Fix.** At `switch`, a writer waits to hear that each site which drops a copy of its rows has switched, and so has stopped reading it. It notes where its stream stands then, and is ready only when its holders have
all that it owes them up to there (`Readiness::hear`). No site settles before every writer is ready. A new leader hears it all anew, and so notes a later point.
A site that the writer waits for is waited for like any holder, so if it is lost, its removal still ends the change. If the writer is lost first, [the dropped copy is kept](new_copy_wins_over_later_dropped_one.md).

**A write that reaches M after its switch** may still be erased before N has it. That breaks no promise. Every node of M applies the switch before that write, and from then on refuses to read the copy, so nobody has seen it there.
When M erases it, the owner has it and [has just been heard from](preview_names_copy_that_is_then_dropped.md); if it has not, M keeps the copy. If the owner is lost afterwards, the write is one that had yet to reach its holder, as P121 allows.
M's end of the stream is then beyond N's, so `retire` names the table as incomplete. `a_write_that_reaches_a_dropped_copy_after_its_switch_is_never_read_there_and_is_kept_or_reported` shows both outcomes.

**Test.** `settled_site_drops_write_that_it_has_read` in `crates/simulator/tests/promises/dropped_copies.rs`, with and without a new leader at the writer. `a_groups_write_that_only_a_dropped_copy_has_read_is_kept` does it for a group.

**Cost.** A change that drops a copy can stay at `switch` for one or two more round trips. No format or message changes. A writer of an earlier release does not wait.
