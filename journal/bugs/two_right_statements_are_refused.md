# Two right statements are refused

Found by a review of the journal. It is open, and no fix has been tried. None gives a wrong answer.

- `0A000` for `currval` after a WITH that sorts by its draws. [The mark](currval_runs_ahead_of_with_query.md) does not know that PostgreSQL draws them all too.
- `55006` for a table that was renamed into the place of a cursor's. [The check](schema_changes_under_open_cursor.md) goes by names.

The manual also lists `55T03` for a MATERIALIZED WITH that reads an outer row's owner. Three simple forms of that were tried, and all were answered.

**Test.** `tests/defects/sql/two_right_statements_are_refused.py`, which is expected to fail.
