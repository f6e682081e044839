# A last read of the SQL crates

**The problem.** `value`, `sql` and `front` had been compared with PostgreSQL on expressions and on queries, and fuzzed for
panics. Reading them whole raised suspicions that none of those could have met: about *effects*, and about what a short
statement can cost. Each wrong answer below was confirmed by running the same statements on the engine and on PostgreSQL 15.

| what | before | now |
| --- | --- | --- |
| `SELECT book(id) ... ORDER BY priority LIMIT 1` | called `book` for every row, in key order | once, after the sort |
| a limit over a filtered subquery, VALUES or UNION ALL | ran it to its end, with its calls | stops it |
| `UPDATE t SET a = f()`, where `f` writes that row | undid what `f` did | `0A000`, as indexed tables already gave |
| `-2 ^ 2`, `~7 - 3` | -4 and -11, for 4 and -5 | `0A000`, with a hint to add parentheses |
| 3,000 times `JOIN t` | overflowed the stack and killed the process | `54001` |
| 40 nested `(SELECT ...)[1]` | never finished choosing a column's name | an error at once |
| a loop of `ln`, or of a slow LIKE | ran for 1.3 s and 0.9 s on a budget of 2 ms | is charged for its time |

The precedence came from some thousands of random expressions, of which only those two forms differed in value. After the JOIN
chain, 12,500 statements that repeat or nest each of the parser's keywords found no other crash or hang.

Reading also found memory that nothing counted; these were reasoned, then given tests, and never run to exhaustion: large values in
variables and arguments, notices and errors in an answer (which goes into the site's log), the writes of open transactions,
and the descriptions of prepared statements.

## Bounding values that nothing collects

Each value is at most 32 MiB, but a select list or a recursion can have thousands. Three ways were weighed; only the last was built.

- Ask the allocator what the thread holds. It would cover everything, but RocksDB fills its cache on the same thread, so a long
  scan would look like a leak.
- Count at each place that holds a value. Those are the interpreter's hottest lines, and one that is forgotten is silent.
- Keep a clone of each large value as it is *made*, and now and then drop those that have no other holder. A small value pays
  one comparison, and the outcome is the same at every run.

## Left as it is

A statement has no snapshot of its own, so it sees what its functions have just written. The answer is still that of a serial
order, but it is not PostgreSQL's; docs/sql.md says so. Refusing such reads would also refuse the many that touch other rows.
