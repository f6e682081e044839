# A forwarded block with an `EXPLAIN` never committed

**Found by.** An independent test of sameness with PostgreSQL.

**How it showed.** `40001` on every try, with no rival.

**Cause.** The owner wanted the same answer, and its plan names other sites.

**Fix.** A call says that its answer was a plan, and then any plan will do. An error must still be the same.

**Siblings.** A local block whose plan changes with the statistics.

**Cost.** A call has one more optional field. An earlier release skips it, and refuses as before.

**Test.** `tests/defects/bookings/forwarded_block_with_explain_never_commits.py`.
