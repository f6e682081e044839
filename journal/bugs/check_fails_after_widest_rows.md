# `check` failed while rows of 64 MB were in a change feed

**Found by** an independent test of the operator's tools at large sizes.

**How it showed.** On a healthy, idle cluster it said that nodes were down or behind.

**Cause.** To find its place in a feed, a node reads a page at each step of a binary search, and a page may be one such row. That took longer than the 4 s of a round, and each further try queued behind the one before.

**Fix.** Each try at a range of a feed waits four times as long as the one before, so about 80 s in all.

**Cost.** A node that stops in the middle of a feed delays a check by that much, once. The search itself is as slow as it was.

**Test.** `tests/defects/limits/check_fails_after_widest_rows.py`.
