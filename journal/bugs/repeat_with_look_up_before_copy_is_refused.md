# An exact repeat was told that its request id was another's

**How it showed.** The replay test repeated a query string that read `pg_namespace` and ended in a COPY. The first try had committed, and the second got `55T06` and not `55T05`.

**Cause.** Look-ups in the catalog have no part in the id of a transaction that gets answers before it commits. But such a transaction was taken for one that comes
in one piece until it had had its first answers, and that is when the id is first looked at. So the repeat counted a statement that the first try's commit had left out.

**Fix.** A run that leaves its transaction open never counts as one in one piece (`State::start` in `session/src/transaction/states.rs`).

**Test.** `tests/defects/schema/repeat_with_look_up_before_copy_is_refused.py`, which said DEFECT before the fix.
