# A rewrite lowered the versions of a long insert

**Found by** an independent test of the core.

**How it showed.** Rows from a long INSERT beside deletions had the version 1,049,035. After a rewrite or a TRUNCATE it was about 30,500.

**Cause.** A rewrite bounded versions by the length of the feed. But a run that a deletion has overtaken starts its rows 2^20 higher, and an allowance for a lost member's deletion 2^22.

**Fix.** Either takes a deletion. So if the table has had any, the rewrite looks at the rows' versions (`Access::version_bound`). If they fill more than a page, it assumes that they started 2^23 above the highest deletion.

**Rejected.** Reading every row would make TRUNCATE as slow as its table is large. Counting the skip as a deletion would have parallel loads spoil each other's numbers.

**Cost.** A rewrite or TRUNCATE of a table of over a page that has had a deletion raises its versions by about eight million. In such a table, a row that another member numbered after two allowances on top of each other could still pass the bound.

**Test.** `tests/defects/sql/rewrite_lowers_versions_of_long_insert.py`.
