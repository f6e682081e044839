# An overlapping attempt is told "sold out" although its request took effect (open)

**How it shows.** `tests/promises/two_owners.py` sends overlapping attempts under one id to one port. They choose their owner by chance, and some find nothing to write.
In a debug build of `b07c0c0c`, four runs of four had one or two such requests among about 4,500. Their attempts were told, for example, A, "sold out", A and A. Every answer should be that of the one that took effect.

Nothing took effect twice, and the id was not left free. The same check had passed on a plain build of `0ccc6dbd`, whose request ids have the same code.

**Cause.** Not traced. One run with DDL and no faults showed it. Two with no DDL did not, which at this rate is weak evidence.
We suspected the last arm for a finished check in `CheckingRequestId::resume`, which goes on after any end that it does not know. **That was wrong:** with that arm giving `40003`, three runs of six still failed.
Those ran side by side in a debug build, as `two_owners.py faults= seconds=40`. In all seven requests whose record was read, the attempts were single calls, and not blocks.
We do not know whether [the last fix to these ids](answered_id_is_free_at_its_port.md) brought it.

**Why it is open.** It was found after the last full test, with no time to trace it. A guess in this code could make a request take effect twice.

**Test.** Only that check, which is not in CI.
