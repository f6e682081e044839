# A request that waited midway was taken for a block

**How it showed.** A query string had a statement and then a COPY, or a pipeline had a Flush. Its repeat got `55T05` and not the first answer (P74).
Worse, so did another request that only began alike, such as the same DELETE with other COPY data. It was told that it had committed (P75).

**Cause.** Its client waits for an answer before it has shown the whole request. So the first calls decided, as in a block, and its id kept no answers.

**Fix.** The session keeps the answers that it gives midway, and the commit records them with the rest. A repeat is given the recorded answers to the calls that it has shown.
From then on none of its calls run: at each wait the leader compares them with the record, and at the end they must be all. Another request thus has the answers to the statements that it shares
with the first, under the same role, and then `55T06`. Answers before the end never meant that a transaction had committed.

**Test.** `tests/defects/sessions/repeat_waits_midway.py`.

**Cost.** Up to 64 KiB for each such open transaction, outside its role's share of memory. Its answers now take room in its record. Each wait of a repeat is a trip to the leader, which sends all the answers so far.

**What it does not cover.** See [like_request_is_told_it_committed](like_request_is_told_it_committed.md), which also changed that limit, and [repeat_gets_no_answer](repeat_gets_no_answer.md).
