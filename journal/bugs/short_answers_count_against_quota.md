# A block's short answers counted against its role's quota

**How it showed.** A role outside `tidemark_writer` had used up its [quota for answers](answers_under_request_ids_have_no_quota.md). Its block of 350 statements under an id got `54000`.
The same block committed before [ids kept a block's short answers](repeat_lacks_short_answer.md). Many such blocks would also have used the quota up.

**Cause.** Those answers took the record past the 8 KiB that are free.

**Fix.** The first 4 KiB of a block's record are not counted.

**Test.** `tests/defects/sessions/short_answers_count_against_quota.py`.

**Cost.** Each block of such a role can leave 12 KiB uncounted for a day, and not 8.
