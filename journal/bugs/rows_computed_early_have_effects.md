# Rows that were computed early had effects

Once `currval` was refused after a WITH query, an independent check compared 68 other statements with PostgreSQL 15. Fourteen differed in silence.

**Causes.** There were two.

- A write that calls no user's function computes all its rows first, and their defaults and RETURNING later. So `currval` saw the wrong row's draw.
  `INSERT INTO chain (earlier) VALUES (currval('s')), (currval('s'))` stored one value twice, although each row's default had drawn another.
- A subquery of ANY or ALL, the input of a window function and a function that returns a set all run to their end, as WITH does. So
  `'booked' = ALL (SELECT book(...) ...)` went on booking after a failure. The guards that existed counted writes, but not `setval` or advisory locks.

**Fix.** A write that has `currval` or `lastval` beside another use of a sequence goes row by row. The three other places get `0A000` if they are left early
after a write, a lock or a draw. Refusing any volatile call when compiling was simpler, but functions are volatile by default, and most only read.

Two of the fourteen still differ. Both are joins under a LIMIT, where the number of calls depends on the plan in PostgreSQL too.
So there is no one number to match, short of having its planner and its statistics.

**Tests.** `sessions/early_draws.rs`.
