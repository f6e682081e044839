# The SQL engine

## The problem

`book()` runs on its site's one serial thread, so its cost limits what a port can commit. Every row that a statement reads
must also be complete at that site, so a needless read can make a booking wait for a distant port. And any client may
send anything, to a process that is also a Raft voter.

## Plans are trees over slots, checked against the catalog on each use

Parameters, variables and the columns of each row live in numbered slots of one frame. A statement inside a function, or a
correlated subquery, then needs no binding step. The cache is never invalidated: a plan lists the catalog keys that it
looked up, absent ones too, and reads them again each time (five for a booking). That is also what puts it under DDL's fences.

PostgreSQL compiles a function's statements when it first reaches them. We must know before a transaction runs whether it
can write, so all is compiled at once, and a step that does not compile becomes a step that raises the same error. The price
is that DDL inside a function is refused, since the steps after it would have been compiled for the old schema.

`cargo run --release -p tidemark-sql --example booking_cost`, on rows in a hash map, with glibc's allocator, on a shared
machine with a load average of 100 on 32 cores. Best and median of 21 rounds:

| call | best | median |
| --- | --- | --- |
| `book`, prepared (8 reads and 3 writes of rows) | 4.8 µs | 7.3 µs |
| `quote`, prepared (8 reads) | 3.0 µs | 3.0 µs |
| `book` with literals, so new text each time | 27 µs | 28 µs |
| `book` with nothing cached | 306 µs | 330 µs |

The last two rows are why functions have a cache of their own. The profile was flat (the top symbol took 6%), so neither
closures nor bytecode were tried.

## Reading no more than is needed

The number of rows wanted is pushed down to the scan, through `LIMIT`, `EXISTS`, `SELECT INTO`, `min` and `max`. With a
filter, a page asks only for the rows still wanted, until misses make it grow to an eighth of what has been read.
`tests/engine/reads.rs` counts the rows read, and compares 3,000 random conditions with a full scan.

One case still reads too much: `FOR row IN SELECT ...` reads its whole query first, even if the loop exits early, because
the body may write what the query reads and `Access` has no cursor over an older state. Give such a query a `LIMIT`.

## The parser library is not PostgreSQL

This is why it was [later replaced](postgres-parser.md).

The guess was that `sqlparser` differs only by accepting too much, so refusing unknown clauses would do. It was wrong. Of
900 random expressions run on both, more than 130 disagreed, some with a wrong answer and no error:

- `x ISNULL` was read as `x` with an alias.
- `NOT EXISTS (...) = y` bound `NOT` first.
- `x>-1` was read as an operator `>-`.

Trying each of its keywords as a name found ten more that PostgreSQL allows and it did not, such as `top` and `interval`.
`syntax/tokens.rs` now mends the tokens before the parser sees them. That left 12 of the 900: nine that PostgreSQL refuses
and we accept (such as `x!=-1`), and three with a bitwise operator directly in a subscript, which get a syntax error.
Run such a comparison again when the library is upgraded.

It also builds `1 + 1 + ...` in a loop, so its recursion limit does not bound the depth of the tree that it later drops. The
tokens give a bound on that depth first; beyond a limit the statement is refused, and below it the stack is grown to fit.
