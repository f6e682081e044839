# 100,000 small rows were refused for their RETURNING

**How it showed.** Under a request id, an INSERT of 100,000 rows of six short columns with `RETURNING *`, then a Flush and a Sync, got `54000` (P8).
It came with [like_request_is_told_it_committed](like_request_is_told_it_committed.md).

**Cause.** A write was refused if its early answers could not be kept for a repeat. Their bound of 16 MiB was compared with their size in memory, which is several times what is stored.

**Fix.** The 16 MiB bound what is stored, and the 64 MiB of any write's answers bound the size in memory. A write with more commits all the same. Its id lacks the rest of the answers.

**Test.** `tests/defects/sessions/promised_rows_refused_for_early_answers.py`.

**Cost.** The repeat of such a larger write gets `40003` midway, and `55T05` in one piece. That is a case of [repeat_gets_no_answer](repeat_gets_no_answer.md).
