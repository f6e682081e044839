# A run ahead kept a gap that lay in its future

**How it showed.** Only [in a review](../review-of-the-commit-path.md). It could cost a wait, but never a wrong answer.

**Cause.** A scan across many deleted rows gets one empty page, with the position of the newest deletion. A run ahead reads the newest versions, and the leader then
keeps the reads whose versions are all below the transaction's position. That test looked only at the versions in a page. So the leader's own run could use a page that
lacked rows which are deleted only later. `committed_page` counts the deletion as seen, also for a page from the memo, and no run commits at or below what it has seen.
So the transaction waited for the clock to pass the deletion, and ran again.

**Fix.** `Read::newest` in `core/src/run/memo.rs` counts that deletion too, so the page is dropped and read again.

**Test.** `a_gap_is_not_brought_back_to_before_its_deletions`, in the same file.
