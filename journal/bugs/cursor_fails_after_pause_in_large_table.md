# A cursor far into a large table failed after one pause

**Found by** an independent test of large tables.

**How it showed.** After a pause of 20 s, a fetch at row 39 million got `57014` and lost its transaction.

**Cause.** A waiting run ends after 20 s. The next one computed all the earlier rows again, within the 30 s of one fetch.

**Fix.** A query that only filters one table's rows keeps a bookmark, which is the page of its scan, and the next run seeks to that (`sql/src/run/bookmark.rs`).

**Siblings.** Any other streamed query still passes its earlier rows, but the 30 s begin again as it gets on.

**Cost.** One test of a pointer for each page of a scan. A run that seeks does not check the hash of the earlier rows. It is at the same position, and a block that moves forgets its bookmarks.

**Test.** `tests/defects/limits/cursor_fails_after_pause_in_large_table.py`, and `a_plain_scan_goes_on_at_its_bookmark` in `crates/tidemark/tests/sessions/streams.rs`.
