# Three small holes in a slot's checks

**Found by.** Reading the code, in an independent test of replication.

**How it showed.** It had not. By the code:

1. A table that was made after a slot could lose a copy while the consumer was away, with no `55T04`.
2. After a site had gone back to older data, a consumer could go on from up to 50 ms past what the slot had offered.
3. A `CREATE_REPLICATION_SLOT` that failed after its first write left the slot.

**Cause.** The holdings listed only existing tables. The allowance for counts that run over also covered whole LSNs. Nothing undid that write.

**Fix.** The holdings list each layout too. A whole LSN gets no allowance. A failed command asks for its slot to be dropped.

**Siblings.** A place within a tick still has the 50 ms.

**Cost.** A consumer also gets `55T04` if, while it was away, the copy went before the table was made.

**Test.** `a_table_that_is_newer_than_the_slot_loses_a_copy` and `no_whole_tick_after_what_was_offered_has_been_sent`. The third has none.
