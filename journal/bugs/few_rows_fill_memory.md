# A transaction with few rows, or none, filled a node's memory

**How it showed.** The node's budget was 128 MiB, and each of these took it to a gibibyte or two in seconds, with no limit in sight.

- A cursor `FOR UPDATE` over a join. A role that may only read could do that, since it is refused only at the end. This came with [the watching of a cursor's keys](../../crates/sql/src/run/locked_rows.rs).
- A loop that gave one row a new, long value for a deferred foreign key each time.
- A block that was sent 2,000 statements at once, each of which rewrote one row of 1 MB.

**Cause.** Up to 100,000 rows, the limit on a transaction's memory leaves out its writes, since those rows are promised and their bytes have a limit of their own. But the memory of its writes includes
its undo log and its scratch, which can grow while the rows do not. They were reserved, but the pool lets one run exceed it.

**Fix.** The undo log and the scratch together must always fit that limit: 384 MiB, or 9/16 of the budget. Beyond it the statement gets `54000`.

**Test.** `tests/defects/security/few_rows_fill_memory.py`.

**Cost.** A block that rewrites the same 64 MiB of rows about six times, under a savepoint or in statements that are sent together, is now refused at the smallest budgets.
So is a cursor that locks about two million rows.
Narrow rows can reach it sooner, since there each write of a row or an index entry counts 160 bytes. With a budget of 512 MiB and under a savepoint, the third UPDATE of the same 100,000 rows and five indexes is refused.
Before, four of them committed, and took the node to 1.5 GiB. Sent one by one with no savepoint, they still commit.

**Found in review.** [A deferred check counted again for each child](repeated_deferred_check_counts_again.md).
