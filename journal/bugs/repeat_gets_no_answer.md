# A repeat without BEGIN gets `55T05`, and not its first answer (open)

**How it shows.** asyncpg repeats `INSERT ... RETURNING *` after ADD COLUMN. Or a query string has a statement and then a COPY, or a pipeline has a Flush. The repeat is told that it has committed,
with the position, and has no effect. P74 promises the first answer to all but a block.

**Cause.** In the first case the client has been told the new columns, and the protocol cannot take that back. In the others it waits for an answer before it has shown the whole request, so the transaction is a block in all but name, and its id keeps no answers.

**What was considered.** A Describe under a used id could give the old columns. But drivers keep that description for later requests, and one that was made before the SET cannot be helped.
Answers could be kept for blocks too, and given one by one. But then another request that begins alike would be given answers before it is refused, against P75. Neither was built.

**Test.** `tests/defects/sessions/repeat_gets_no_answer.py`, which is expected to fail.
