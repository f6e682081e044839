# A start position counted as confirmed

**Found by.** An independent test of replication.

**How it showed.** A consumer that went on from memory and then crashed never got those changes again.

**Cause.** `take_slot` raised the slot's `confirmed` to the place that was asked for.

**Fix.** The place only says where this stream starts.

**Siblings.** None found.

**Cost.** A consumer that never confirms now holds its changes, as in PostgreSQL.

**Test.** `tests/defects/consumers/start_position_confirms_unsaved_changes.py`, and `whole_transactions_come_in_order_and_a_consumer_goes_on_after_any_of_them`, which had expected the bug.
