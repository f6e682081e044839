# A backlog in many tables ended a slot

**Found by** an independent test of the store at its limits.

**How it showed.** With a row of 1 MB waiting in each of 500 tables, every `START_REPLICATION` got `54000`.

**Cause.** The decoder read a page of every feed in one read, and a page has at least one change.

**Fix.** The feeds that have changes share 8 MiB evenly, and those whose turn comes first get 8 MiB more, or [less while many consumers are busy](consumers_of_wide_rows_pass_memory_budget.md). A feed that has no room for its next change
notes only that change's place and its transaction's size, which is all that the merge and the LSNs need. It is read again when its turn comes.

**Siblings.** Refills had the same flaw, and so did one transaction that wrote to many tables. A small change no longer keeps its stored page in memory.

**Cost.** A change that is larger than its feed's share is read twice. The merge still looks at every feed for each transaction.

**Test.** The script of this name, and `a_backlog_in_many_tables_keeps_its_order_and_its_numbers`. All the tests of replication also passed once with 500 bytes in place of 8 MiB.
