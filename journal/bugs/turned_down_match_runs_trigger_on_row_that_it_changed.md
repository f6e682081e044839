# A trigger that changed its row and turned the UPDATE down ran again for the next match

**Found by** an independent test of the fix that lets a later match have a row that a trigger has turned down.

**How it showed.** `UPDATE ... FROM` with two matches applied the trigger's change twice. PostgreSQL gives `27000`.

**Cause.** An update asked whether a function had written its row only after the trigger, and only if that had let it through. A deletion also asked before.

**Fix.** `write_at_once` asks before the trigger in both cases. MERGE goes the same way.

**Cost.** None.

**Test.** `tests/defects/sql/turned_down_match_runs_trigger_on_row_that_it_changed.py`.
