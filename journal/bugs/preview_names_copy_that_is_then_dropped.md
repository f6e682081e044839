# Open: `retire` can show a copy that the change under way then erases

**How it shows.** In the simulator. A change drops the only copy of a site's rows, and that site is lost after `settled` has been issued. The step has yet to reach the copy's site, so `retire` shows that copy as the best.
The step then comes, and erases it, as the operator had asked. The report after the gathering says rightly that no site has a copy, but `--yes --accept` does not print it.

**Cause.** The preview changes nothing, so it cannot hold back a step that is on its way.

**Tried.** [Waiting for the new holders](settled_site_drops_write_that_it_has_read.md) does not help, since there is none. Nothing else was tried.

**Test.** `preview_names_copy_that_is_then_dropped` in `crates/simulator/tests/promises/dropped_copies.rs`, which is expected to fail. Its script in `tests/defects/placement` runs that test.
