# Many roles took a node far past its memory

**How it showed.** 200 roles each built arrays of three million elements. A node with a budget of 256 MiB reached 3,441 MiB and 234 threads. Before the spare places it reached 231 MiB.

**Cause.** [Each role had a spare place](three_roles_keep_long_writes_waiting.md), so only the number of roles bounded the runs. A value is counted once it has been made, so every run can have about a hundred megabytes that no pool knows of.

**Fix.** There are four spare places at the leader, and four spare threads for a node's sessions. The same trial then reached 338 MiB and 46 threads.

**Test.** `tests/defects/memory/many_roles_take_a_thread_each.py`. It counts threads, which do not depend on how busy the machine is.

**Cost.** [Enough roles can keep the others waiting](several_roles_keep_large_statements_waiting.md) again. That is better than a node that dies.
