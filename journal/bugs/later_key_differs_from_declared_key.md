# A later primary key differed from a declared one

**Found by** widening the cases of [its versions](version_repeats_under_later_primary_key.md) and [its feed](feed_key_is_not_later_primary_key.md), which have the cause, the fix and the cost.

**Test.** `tests/defects/sql/later_key_differs_from_declared_key.py` gives both kinds of table the same 200 transactions, with swaps, upserts, savepoints and cascades.
