# The repeat of a large read had no rows

**How it showed.** `like_request_is_told_it_committed` failed once answers over 16 MiB went to disk: a request with too much to keep was taken for one whose answers were kept.

**Cause.** Such an answer takes no memory, so it passed for small, and its rows are not encoded. The request id's record had it with none, and gave that to a repeat. No release had this.

**Fix.** An answer on disk counts as over every limit of the record, as it did while it was in memory.

**Test.** `tests/defects/sessions/repeat_of_large_read_has_no_rows.py`.
