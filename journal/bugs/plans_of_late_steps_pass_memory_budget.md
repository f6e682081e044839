# Late steps' plans took a node past its budget for good

**Found by.** An independent test of the limits on memory.

**How it showed.** Each `DO` block of 3 KB left 50 MB behind.

**Cause.** Each step kept its plan inside its block's own, which the cache had weighed without it.

**Fix.** Those plans have a weighed cache of their own in the engine. No plan holds another now, so a recursive function cannot make a cycle of them either. Compiling every step for each statement would have needed no cache, but every trigger with an EXECUTE would have paid for that.

**Cost.** The cache may take 32 MiB.

**Test.** `tests/defects/guards/plans_of_late_steps_pass_memory_budget.py`.
