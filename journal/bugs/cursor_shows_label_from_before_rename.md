# A cursor gave an enum's old label after its own transaction had renamed it

**Found by.** An independent test of clients and drivers.

**How it showed.** The fetched label had come to mean another value.

**Cause.** A cursor's rows are computed ahead, and DDL outdated them only if the query looks names up.

**Fix.** `RENAME VALUE`, or a `DO` that may have one, outdates each cursor and portal whose plan depends on a user's type.

**Cost.** Such a fetch gets `0A000`, where PostgreSQL gives the new label.

**Test.** `tests/defects/sessions/cursor_shows_label_from_before_rename.py`.
