# A repeat with a cursor got `55T05` instead of its first answer

**How it showed.** A query string or a pipeline without BEGIN had `FETCH ABSOLUTE` on a NO SCROLL cursor. Its repeat under the same request id got `55T05` (P74).

**Cause.** That FETCH ran the calls before it. The transaction was then no longer in one piece, and only one that is keeps its answers.

**Fix.** That of [early_fetch_gets_40001](early_fetch_gets_40001.md), which has the same cause.

**Test.** `tests/defects/sessions/repeat_with_cursor_loses_answer.py`.

**Cost.** None of its own.
