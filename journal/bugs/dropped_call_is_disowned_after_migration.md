# After a migration, the repeat of a block with a dropped call got `55T06`

**How it showed.** Under a request id, a block's statement timed out under a savepoint. The block went on from there and committed. A migration then changed the type of that statement's parameter.
The true repeat got `55T06` at that statement, where P74 promises `55T05`. After a rename of the column it got `42703`. Nothing took effect twice.

**Cause.** Of a [dropped call](repeat_past_failed_lock_is_disowned.md) the id kept one digest, of the values as they were read. It had none of the forms that [outlast a migration](repeat_is_misjudged_after_migration.md).

**Fix.** The transaction keeps the dropped calls themselves. The id has the same three fingerprints with them as without, and their statements' signatures.

**Test.** `tests/defects/sessions/dropped_call_is_disowned_after_migration.py`.

**Cost.** If any call was dropped, the id and its record have up to 34 bytes more for each call, in new fields. A dropped call stays in memory until the block ends, and was counted for that long already.
