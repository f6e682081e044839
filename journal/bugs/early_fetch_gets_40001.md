# A pipeline with a FETCH in it can get 40001

**Still open.** The refusal has no effect, but P19 promises that such a client needs no retry.

**How it shows.** A transaction is sent in one pipeline, with DECLARE and FETCH. Another changes the row that it fetched, and it gets `40001`.

**Cause.** To describe a FETCH the session runs the calls before it (`cursor_columns`), and from then on the transaction is an interactive one.
So does a FETCH in a query string that could fail, such as one backwards without SCROLL.

**What was tried.** [one_piece_with_cursor_gets_40001](one_piece_with_cursor_gets_40001.md) cured the usual query strings. The same for portals was not tried.

**Test.** `tests/defects/sessions/early_fetch_gets_40001.py`, which is expected to fail.
