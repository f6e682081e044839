# A repeat without BEGIN gets `55T05`, and not its first answer (open)

**How it shows.** The repeat is told that it has committed, with the position, and has no effect. P74 promises the first answer to all but a block.

1. asyncpg repeats `INSERT ... RETURNING *` after ADD COLUMN.
2. A request waits midway, at a Flush or a COPY, and its first attempt had over 64 KiB of answers by then, took an advisory lock, read the system catalogs, or had not yet committed when the repeat began.
   Unless they overlap, the first calls then decide as in a block, so another request that begins alike gets `55T05` too (P75).
   A first `SELECT 1` that is sent apart from the SET counts as such a catalog query. It is enough that the *other* request has the catalog query, or that the first was a block.
   A string that has the first statements and then ROLLBACK gets `55T05` as well.

**Cause.** In the first case the client has been told the new columns, and the protocol cannot take that back. In the second the id has no answers, or the repeat has had others already.

**What was tried.** Answers are now kept and given one by one, which [mended the rest of the second case](repeat_waits_midway.md). Of what is left, a repeat must not be told that it holds a lock, and one that overlaps has had its own answers.
A driver's look-ups differ between attempts, so the answers would not line up. Larger answers would have to count towards the role's memory, which was not built.

The first case has no fix if the statement was described before the SET: the node did not know the id then, and a row in those columns would need values that the first answer never had.
A Describe after the SET could give the old columns. That was not built: each would wait for the leader, and drivers keep the description, so their next request would fail with `0A000`.

**Test.** `tests/defects/sessions/repeat_gets_no_answer.py`, which is expected to fail. It shows the new columns and the large answer.
