# One role holds the memory that others' large messages need (open)

**How it shows.** By trying what [the entry on bounding work](../bounding-work.md) left. One writer prepares statements until it is refused. Another's statement of 10 MB then gets `53200`, and one of 20 MiB ends its connection. One of 1 MiB goes through, also beside two such roles.

**Cause.** A role may hold eight ninths of its pool, since one transaction may have 80 MiB of statements (`session/src/memory.rs`).

**Why it stays.** A pool with that much for each role would pass the budget. The only other cure is to end the connections of the role that holds most, which is not built.

**Test.** `tests/defects/memory/one_role_holds_memory_for_messages.py`, which is expected to fail.
