# A statement took gigabytes wherever the counting missed something

**How it showed.** A function called itself 900 deep from a query that had found a row of 4 MB, without using that column. A node with a budget of 256 MiB passed 2,000 MiB in two seconds, and we killed it. Recursion from within `RAISE NOTICE`
did the same. A call of 80 functions, each with a large array literal, reached 1,089 MiB.

**Cause.** Nothing counted the stored row, the half-built notice or the plans taken together. All memory was counted by hand, so each such omission had no bound.

**Fix.** A run now also answers for what its thread has really allocated, and for its stack. [The design](../measuring-memory.md) says how, and what it does not see. The three statements get `54000`, at 390, 219 and 683 MiB
(the last node had 269 MiB before it). Their counting was left as it is, so they go on testing the backstop.

**Test.** `tests/defects/memory/uncounted_memory_has_no_backstop.py`, and the unit tests in `base/src/allocated.rs` and `sql/src/stack.rs`.

**Cost.** A new dependency, `alloc-metrics`, and two additions to thread-local numbers for each allocation. The effect on speed was not measured. A statement that used to finish with over 320 MiB that nobody counted may now be refused. No format changes.
