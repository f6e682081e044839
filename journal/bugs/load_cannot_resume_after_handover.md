# A load could not resume after a handover

**How it showed.** After `retire`, the same command said that rows of the file "have changed or moved", which was false.

**Cause.** A batch is known by its place among one site's rows, and the file was cut by today's sites.

**Fix.** The progress file notes each owner's site (`load/routes.rs`). A later run cuts by those, and sends a retired site's batches to its heir.
It cannot tell a handover from a loss, which may have taken confirmed rows along. So it sends those batches once more, and their request ids decide.

**Left.** After 23 hours the operator must say which of them are there. A group's rows are refused, with the true reason, if their site has left the group.

**Test.** `tests/defects/backups/load_cannot_resume_after_handover.py`.
