# A block committed after a change of the schema that it had been told was missing

**How it showed.** In a replay of random migrations on PostgreSQL, three blocks had got `42703` under a savepoint, and then committed after the column was made.

**Cause.** A COPY that did not compile left no call for COMMIT to check. An error at Parse [did leave one](error_at_parse_need_not_hold_at_commit.md), but if the
schema changed before that call's first run, the call succeeded. The client still got the error, and COMMIT then checked that the statement compiled.

**Fix.** COPY leaves such a call too, and the call always fails (`Input::FailedCompilation`). If the statement compiles after all, the client gets `40001` in place of the older error.

**Test.** `tests/defects/sessions/early_error_need_not_hold_at_commit.py`, both halves of which showed the defect before the fix.

**Cost.** A new kind of call in a program, which an older leader cannot read.
