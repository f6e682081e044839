# What a statement sees of its own writes

**The problem.** A run's `Access` shows every write at once. To keep a statement from meeting its own rows, each one
collected all its input first and wrote afterwards. That is right until a function looks. Outside tests showed it going wrong
both ways: `INSERT ... VALUES (next_seat()), (next_seat())` gave one seat twice, because the function did not see the first row,
and a subquery beside `book(...)` saw the booking, which PostgreSQL's does not. We had documented the second as a difference, and
patched other cases one by one with three mechanisms: buffered scans, a refusal to read the written table in RETURNING, and a
refusal to write it from a function.

**Options.**

1. Refuse, with `0A000`, any statement that calls a function which reads or writes a table that the statement also uses. VOLATILE is
   the default, so this refuses ordinary queries, and a CHECK that looks at its own table is what we recommend for a capacity.
2. Give each write a command number in the core's write set, as PostgreSQL does. Every booking would pay for it, and the core
   would have to know about statements.
3. Keep the earlier contents of written keys in the SQL layer, and only for statements that can read after a write.

We chose the third (`run/snapshot.rs`). The compiler counts a statement's calls and reads. `SELECT book(...)` has a call and no
read, and a plain UPDATE has no call, so neither keeps anything. A write that calls a function goes row by row. All three older
mechanisms are gone, and the statements that two of them refused now work.

**The relatives.** We ran 215 hand-written statements on PostgreSQL 15 and on a node, with a function that raises a notice to show
each call. They found: a NULL term that did not end a WHERE, so `n > 0 AND book(id)` booked rows whose `n` was NULL; outer
conditions and HAVING that were not tested before a volatile output; `book(id) AND false`; FOR loops that ran their whole query
before the first turn; overloads chosen by other rules than the built-in functions'; ALTER TABLE run in the written order; and
`ADD COLUMN IF NOT EXISTS ... UNIQUE` making an existing column unique. Those are now in `tests/sql`.

Then 1,500 random statements over ten functions that read and write found one more: PostgreSQL moves even a volatile condition into a
subquery. With that mended, 3,000 others gave the same answers and left the same rows.

12,000 random expressions over the built-in functions found little: about 100 differences, nearly all a different error code or an
overflow at the edge of a type's range. Two that remain are silent. `cbrt` can differ in its last digit, and our time zone data
differs from Debian's before 1970 for zones that were merged, such as Europe/Amsterdam.

**Where we did not follow.** A CHECK is stored as text, so a later overload could take over its call. Storing the chosen function
would be PostgreSQL's way, but a backup is text too, and would lose the choice. So that CREATE FUNCTION is refused.
`clock_timestamp()` cannot read a clock, since a transaction runs more than once. Refusing it would have made older backups with
such a default impossible to restore, so it counts the engine's work instead. docs/sql.md lists these and the others.
