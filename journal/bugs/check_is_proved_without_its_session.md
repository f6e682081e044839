# A CHECK was proved without its session's settings, and under its table's older name

**How it showed.** `CHECK (x <= current_setting('app.most', true)::int)` was made over another site's row that broke it. Without the `true`, it was refused for rows that did not.
A CHECK that named its table got `42P01` if the same transaction had renamed that.

**Cause.** Each owner tries the rule in its index builder, which has no client's session, and does not see the transaction.

**Fix.** A CHECK that calls a function which reads the session or the schema is not given to the owners. It gets `0A000`, as one that calls a user's function does,
unless only this site writes the table. The rule carries the table's name.

**Test.** `tests/defects/schema/check_is_proved_without_its_session.py`, which said DEFECT before the fix.

**Cost.** That refusal, which `NOT VALID` avoids. One more field in the catalog, while a constraint is being added.
