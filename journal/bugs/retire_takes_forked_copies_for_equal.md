# Retiring a site that had gone back leaves its holders with different rows (open)

**How it showed.** A one-node site sent a write to B while cut off from C. It came back on an older disk, and sent another write to C while cut off from B. It was then retired as lost.
`retire` succeeded, and the heir B and the holder C each kept their own row. `check` then fails. The old disk is beyond what is promised, but B and C are sound, so this breaks P28.

**Cause.** `StreamEnd` (`base/src/placement/retiring.rs`) says how many records a survivor has, but not in which [tenure](rolled_back_site_splits_its_copies.md) the last was made.
Two forks of one length pass as alike.

**What was tried.** No fix. `StreamEnd` needs the tenure, and a survivor whose tenure differs from the chosen one's must be filled again. That changes the protocol of retirement.
Until then, run `tidemark check` after retiring such a site, as the runbook says.

**Test.** `tests/defects/placement/retire_takes_forked_copies_for_equal.py`, expected to fail.
