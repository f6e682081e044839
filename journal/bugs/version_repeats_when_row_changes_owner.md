# A version came back when a row changed its owner

**Found by** an independent test of the clients.

**How it showed.** With the owner outside the key, two compare-and-sets from one version both won, if the first gave the row to a group.

**Cause.** The owner is part of the stored key, so the row was numbered as a new one.

**Fix.** From format 11 on, the row brings its next version along, by `Access::put_moved`. A rewrite had bounded versions by the longest of the owners' feeds. For such a table it now takes their sum.

**Rejected.** Also starting above the new owner's deletions would make the version jump.

**Cost.** One more read for each row that moves. [An id that is given again](given_id_repeats_version_at_other_owner.md) is not covered.

**Test.** `tests/defects/sql/version_repeats_when_row_changes_owner.py`.
