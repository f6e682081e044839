# Retiring a site that had gone back left its holders with different rows

**How it showed.** A one-node site sent a write to B while cut off from C. It came back on an older disk, and sent another write to C while cut off from B. It was then retired as lost.
`retire` succeeded, and the heir B and the holder C each kept their own row. `check` then fails. The old disk is beyond what is promised, but B and C are sound, so this breaks P28.

**Cause.** `StreamEnd` (`base/src/placement/retiring.rs`) said how many records a survivor had, but not in which [tenure](rolled_back_site_splits_its_copies.md) the last was made.
Two forks of one length passed as alike.

**Fix.** `StreamEnd` has the tenure. A copy is left as it is only if it is known to end in the same record and tenure as the one that is kept.
Any other is cleared and filled again, as a shorter one always was. Where two survivors have different records under the furthest number, the
rows count as incomplete, and the operator must accept them.

**Test.** `tests/defects/placement/retire_takes_forked_copies_for_equal.py`.

**Cost.** One more optional field in the agreed ends and in a node's status, so do not change the program in the middle of a retirement. A holder
that has had nothing since a reseed does not know the tenure, and is filled again although it may have been the same.

A shorter fork was at first [replaced in silence](retire_hides_shorter_fork.md).
