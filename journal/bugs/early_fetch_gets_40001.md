# A pipeline with a FETCH in it could get 40001

**How it showed.** A transaction was sent in one pipeline, with DECLARE and FETCH. Another changed the row that it had fetched, and it got `40001`, against P19.

**Cause.** The session ran the calls before the FETCH, and from then on the transaction was an interactive one. It did so to describe the FETCH,
to execute it with a row limit, and whenever the motion could fail.

**Fix.** The columns come from the prepared DECLARE, or from the cursor's answer if it has one. A motion that cannot fail leaves a gap,
[as in a query string](one_piece_with_cursor_gets_40001.md). With a row limit it does too, and its portal then refers to the cursor's rows.
A NO SCROLL cursor keeps the furthest position that it can have reached, so an absolute motion beyond that cannot fail either. Any other must fail before
the commit, so the calls still run first. It nearly always does fail, with `55000`. If the cursor had run out of rows and it would not, it gets `0A000`.

**Test.** `a_pipeline_with_a_cursor_is_one_piece` and `no_kind_of_fetch_splits_a_pipeline` in `crates/tidemark/tests/sessions/messages.rs`, and
`tests/defects/sessions/early_fetch_gets_40001.py`.

**Cost.** That refusal, of a motion that would have given no row. A review found that it also met `MOVE BACKWARD ALL` before the first row, which cannot fail and is now let through.
