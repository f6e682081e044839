# A cursor on a temporary table went on in the lasting one

**Found by** an independent test of cursors and temporary tables.

**How it showed.** As a block's first statement, it gave 256 rows of the temporary table and the rest from the lasting one, or `42P01`.

**Cause.** Whether it may be streamed was asked of the transaction, which gets its session's room only later. A stream plans again with no room.

**Fix.** The session's own locks decide.

**Siblings.** A fetch size, which takes the same path.

**Cost.** None: the manual already said that such an answer is computed whole.

**Test.** `tests/defects/sql/cursor_on_temporary_table_goes_on_in_lasting_one.py` fails without the fix.
