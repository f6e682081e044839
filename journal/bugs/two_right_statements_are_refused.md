# Two right statements were refused

Found by a review of the journal. Neither gave a wrong answer.

| refusal | cause | fix |
| --- | --- | --- |
| `0A000` for `currval` after a WITH that sorts by its draws | [The mark](currval_runs_ahead_of_with_query.md) did not know that PostgreSQL draws them all too. | It goes at the first row, if the first sort key is volatile and nothing was drawn after that row. |
| `55006` for a table that was renamed into the place of a cursor's | [The check](schema_changes_under_open_cursor.md) went by names. | It knows a cursor's tables by the serials behind their OIDs. |

A portal's tables still go by name, since its statement may have been prepared when those names were other tables'. A table that the transaction has made must match in both,
since another run may give it another serial.

The manual also lists `55T03` for a MATERIALIZED WITH that reads an outer row's owner. Three simple forms of that were tried, and all were answered.

**Cost.** A call has one more optional field, which an earlier release skips. Changing a cursor's table after making or renaming it now gets `55006`, as in PostgreSQL.

**Tests.** `tests/defects/sql/two_right_statements_are_refused.py`, `schema_changes_under_open_cursor.py`, and `crates/tidemark/tests/sessions/early_draws.rs`.
