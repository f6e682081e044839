# An overload of wide rows took a leader far past its budget

**How it showed.** Thousands of INSERTs of a 750 KB row waited in the leader's memory to be staged.

**Cause.** The pool counts in grains of a 128th of its size, and less than a grain counts as nothing. On a large node a grain was over a
mebibyte.

**Fix.** A grain is at most 256 KiB, the size above which a result waits to be staged. So the pool fills, and the excess waits or is
refused.

**Test.** `a_large_pool_is_filled_by_many_results_of_under_a_mebibyte` in `crates/base/src/memory.rs`. The script has the load itself.

**Cost.** On large nodes, statements of 256 KiB and up can now be made to wait for memory, as they could on small ones.
