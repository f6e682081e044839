# Open: a site that settles can erase a write that only it has read

**How it shows.** In the simulator. A change moves a copy from M to N. The owner has switched, and M has yet to hear of that. The owner's next write reaches M, where it is read, and never N. M then switches, settles and erases its copy,
and the owner is lost for good. `retire` keeps N's copy, and names the table as incomplete. But P121 promises to keep whatever any survivor has read. The same goes for a group's dropped copy once another member has settled.

**Cause.** A writer is ready for `settled` once its holders have its stream up to its own switch. A site that switches later may have read beyond that.

**Tried.** Keeping the dropped copy mends [the cases](new_copy_wins_over_later_dropped_one.md) in which it is still there and whole. Here it is gone, and choosing it [lost every row](dropped_copy_wins_though_not_whole.md).
The cure is for a writer to wait until its holders have all that it had sent when the last dropping site switched. That is one more round in every change that drops a copy, and there was no time to build and test it.

**Test.** `settled_site_drops_write_that_it_has_read` in `crates/simulator/tests/promises/dropped_copies.rs`, which is expected to fail. It has to hide one site's pings while its stream gets through, which `tidemark fault` cannot do. So its script in `tests/defects/placement` runs that test.
