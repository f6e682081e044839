# A block's first `SELECT 1` made its repeat another request

**How it showed.** A block began with `SELECT 1`. The first attempt was one string with the SET of its id, and the repeat came one statement at a time, or the other way round.
The repeat got `55T06`, which says that the id belongs to something else (P74). Nothing took effect twice.

**Cause.** [A constant that is sent apart from the SET](pools_ping_takes_request_id.md) is taken for a pool's test, and left out of the fingerprint. So the two attempts had different ones.

**Fix.** An attempt that leaves such a constant out also has a fingerprint with it, and either may match. No answers are given by that match, since such an attempt keeps and takes none.

**Test.** `tests/defects/sessions/constant_makes_repeat_another_request.py`.

**Cost.** One more optional field on the way to the leader and in the record: 17 bytes for each call, only in a transaction with such a constant.

**What it does not cover.** By reading, that fingerprint goes by values alone. So a repeat that is sent differently *and* has other parameter types after a migration could get `55T06`, and so may one that overlaps the first and rolls back to a savepoint.
The former does not happen: the fingerprint with look-ups counts such a constant too, and has a form across types. `repeat_differs_in_delivery_and_types.py` tries both orders.
