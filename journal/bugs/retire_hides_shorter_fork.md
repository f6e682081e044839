# `retire` erased a shorter fork, and called the rows whole

**How it showed.** A site went back to an older disk, and so sent one history to B and a longer one to C. `retire` kept C's, said that all that had reached any site was kept,
and opened the rows to writers. B's updates were gone. That broke P121.

**Cause.** A survivor knew only the [tenure](retire_takes_forked_copies_for_equal.md) of its last record, so a shorter fork looked like a copy that is behind.

**Fix.** A survivor also remembers its last eight earlier tenures, each with the last record that it had of it. A shorter copy counts as merely behind only if the kept one has had
that tenure at least as far (`may_be_shorter_fork_of`). Otherwise `retire` names its site, says that its updates may be lost, and keeps writers from the rows until `--accept`.

**Test.** `tests/defects/placement/retire_hides_shorter_fork.py`. With `control`, it shows that a copy which is behind across a restart is not blamed.

**Cost.** New fields in the saved state, the agreed ends and a node's status. The doubt can be needless, and then costs one `--accept`: if a holder is more than eight of the lost site's leaders behind, or
stopped at a record that the furthest one was reseeded past, or got only from a later leader. Two histories cannot be merged, so the shorter is still replaced.
