# `each` could never do the part of a site with many groups

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** If their names came to over 1,024 bytes, only the other sites' rows were changed.

**Cause.** A site's share is the value of a setting, and had the limit of any other.

**Fix.** `tidemark.write_owners` has room for all the names that a file may have.

**Siblings.** If a node of an earlier release refuses the share, `each` now runs the statement at no site.

**Cost.** None.

**Test.** `tests/defects/limits/each_is_half_done_with_many_groups.py`.
