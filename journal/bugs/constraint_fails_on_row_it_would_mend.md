# A migration failed on a row that it would have mended

**How it showed.** One member of a group inserted a duplicate. Just after that was acknowledged, another deleted the duplicates and added UNIQUE, in one transaction, and got `23505`.
CHECK and NOT NULL did the like.

**Cause.** The first run was too early to see the row, and so wrote nothing. The session then took that owner's verdict as final, and failed without another run.

**Fix.** After a verdict against a row, the transaction runs once more, at a position that has that row (`Validating::resume`). If it then writes the owner's rows, it tries
them itself. Otherwise it finds the same verdict. In a block whose UPDATE or DELETE has been answered, the new run gives `40001`.

**Test.** `tests/defects/schema/constraint_fails_on_row_it_would_mend.py`, which said DEFECT before the fix.

**Cost.** A transaction whose constraint fails on another site's rows runs twice.
