# Nested blocks with EXECUTE exhausted memory

**Found by.** An independent test of the limits on memory.

**How it showed.** One `DO` block of 1 MB took several times the budget within two seconds.

**Cause.** Each late step had a copy of all that is inside it, again at each level of nesting.

**Fix.** Steps share the tree, whose size counts towards each plan that keeps a part of it.

**Cost.** None.

**Test.** `tests/defects/guards/nested_blocks_with_execute_exhaust_memory.py`.
