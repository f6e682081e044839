# `retire` could show a copy that the change under way then erased

**How it showed.** In the simulator. A change dropped the only copy of a site's rows, and that site was lost after `settled` had been issued. The step had yet to reach the copy's site, so `retire` showed that copy as the best.
The step then came, and erased it.

**Cause.** A site settled whether or not the writer of the copies that it was dropping was still there.

**Fix.** A site settles only if it has just heard from each writer of those copies (`Readiness::writers_of_dropped`). So does a group's member, which would otherwise stop sending to such a copy.
`retire` names a copy only after no site has heard from the lost one for 3 s. By then the copy is either gone already, or stays until the removal, which keeps it.
If the site is heard from again in between, the change goes on. [`--accept` then covers only what was shown](accept_covers_loss_that_was_not_shown.md).

**Test.** `preview_names_copy_that_is_then_dropped` in `crates/simulator/tests/promises/dropped_copies.rs`, and the two that follow it.

**Cost.** A site that has yet to settle when such a writer falls silent stays at `switch` until that is back or retired. No format or message changes. A site of an earlier release does not wait.
