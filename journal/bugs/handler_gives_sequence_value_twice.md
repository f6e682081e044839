# After a `setval`, a handler gave one sequence value three times

**Found by.** An independent test of PL/pgSQL.

**How it showed.** A function drew a number, failed, and filed the number elsewhere. Each call had the same one.

**Cause.** After a `setval`, RESTART or CREATE the transaction draws from a counter in its own writes, and a handler undoes those.

**Fix.** After a handler has undone a block, each such counter is moved past what the block drew. That goes by the statement's draws, so it covers the triggers of a cascade too, and a `setval` there is refused like one in the block itself.

**Cost.** None.

**Test.** `tests/defects/sql/handler_gives_sequence_value_twice.py`, and the end of `tests/sql/sessions/sequences.slt`.
