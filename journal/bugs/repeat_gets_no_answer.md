# A repeat without BEGIN can get an error, and not its first answer (open)

**How it shows.** P74 promises the first answer to all but a block. The repeat has no effect, and is told nothing false.

1. Its statement was described before the SET, or only as the portal of a named statement, with columns that a migration has changed since the first attempt.
2. It has had other answers than the first before the node could know better: it overlaps the first, or sets its id only after a Flush.
3. It cannot do with an advisory lock what the first did, since another session now holds that.
4. The id has no answers: the first attempt was a block or set its id after a Flush, and [its answers were not short and plain](repeat_lacks_short_answer.md); or it had [over 16 MiB of them midway](promised_rows_refused_for_early_answers.md), or had over 8 MiB of them and has been through a backup.

Once it has asked to commit it gets `55T05`, with the position. Midway it may yet be another request, and gets [`40003`](committed_request_hears_plain_error.md), also with the position.

**Cause.** The protocol cannot take back what a client has been told.

**What was tried.** Answers are [given one by one](repeat_waits_midway.md), [also large ones and those with locks or catalog queries](like_request_is_told_it_committed.md), and a Describe under the id
[gives the first columns](repeat_is_described_with_new_columns.md). That ended the wrong answer to other requests, and most of this bug.

Keeping the answers of blocks, and those from before the SET, [was built](repeat_lacks_short_answer.md), and ended the fourth case for short answers.

**Why the rest stays.**

1. The client decodes rows by the columns that it was told, and the node told it before it knew the id or the statement's use. The first answer's rows do not have those columns, and a NULL in a new one is a value that the first answer never had.
   Giving the old columns to a named statement's portal alone was considered. A driver may keep a portal's columns for the statement, and would then misread every later row.
2. The client has acted on an answer that the first attempt did not get. The rest of the first answer would make, with that, an answer that no transaction gave. A `40001` would get an overlapping repeat its answer at the next try, but would hide that it has committed.
3. The first answer says that the client holds a lock. While another session holds it that is false, and breaks P90. A repeat that may wait does, and then gets its answer.
4. Any bound leaves some answers out, and there must be one: answers are written in the transaction's own log entry, and keeping more [got promised rows refused](promised_rows_refused_for_early_answers.md).
   Before the SET, a higher bound would charge every client that uses no id. A block's savepoints cannot be sent without BEGIN at all. Its locks and catalog queries could be recorded, but only for a client that drops the BEGIN between attempts, and that was not built.

**Test.** `tests/defects/sessions/repeat_gets_no_answer.py`, which is expected to fail. It shows each of the four cases. `restored_ids_keep_role_and_site.py` shows the backup's limit.
