# A repeat without BEGIN can get an error, and not its first answer (open)

**How it shows.** P74 promises the first answer to all but a block. The repeat has no effect, and is told nothing false.

1. Its statement was described before the SET, or only as the portal of a named statement, with columns that a migration has changed since the first attempt.
2. It has had other answers than the first before the node could know better: it overlaps the first, or sets its id only after a Flush.
3. It cannot do with an advisory lock what the first did, since another session now holds that.
4. The id has no answers: the first attempt was a block, set its id after a Flush, had [over 16 MiB of them midway](promised_rows_refused_for_early_answers.md), or had over 8 MiB of them and has been through a backup.

Once it has asked to commit it gets `55T05`, with the position. Midway it may yet be another request, and gets [`40003`](committed_request_hears_plain_error.md), also with the position.

**Cause.** The protocol cannot take back what a client has been told.

**What was tried.** Answers are [given one by one](repeat_waits_midway.md), [also large ones and those with locks or catalog queries](like_request_is_told_it_committed.md), and a Describe under the id
[gives the first columns](repeat_is_described_with_new_columns.md). That ended the wrong answer to other requests, and most of this bug.

For the first three cases the only answer that could be given is a wrong one: a row with values that the first answer never had, half of one answer and half of another, or a lock that is not held.
A `40001` would get an overlapping repeat its answer at the next try, but would hide that it has committed. The fourth would need every block, and every transaction without an id, to keep its answers. That was not built.

**Test.** `tests/defects/sessions/repeat_gets_no_answer.py`, which is expected to fail. It shows each of the four cases. `restored_ids_keep_role_and_site.py` shows the backup's limit.
