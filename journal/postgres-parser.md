# PostgreSQL's own parser

**The problem.** `sqlparser` reads many dialects, and [none of them is quite PostgreSQL](sql-engine.md#the-parser-library-is-not-postgresql).
We mended its tokens before it saw them, and read DDL, roles, COPY and session commands with grammars of our own. So valid SQL that we lacked
often got a syntax error, and each new statement needed a new grammar.

`pg_query` is PostgreSQL 18's grammar as a library. Its tree is lowered at once to the same tree of ours, so nothing after `syntax/` changed.
PL/pgSQL keeps our grammar, over PostgreSQL's tokens, because the library returns function bodies only as untyped JSON.

## A call with literals in it

A client that does not prepare its statements sends new text each time. The new parser alone takes about 17 µs for a call of `book`.

| option | why not |
| --- | --- |
| Turn literals into parameters, and share the plan | It would save the most, but `ORDER BY 1`, the types of numbers, constant folding and summaries all depend on the values. |
| Keep our own tree, and replace its literals | That needs a walk over every kind of node, and one that forgot a node would give a wrong answer. |
| A fast path for `SELECT f(...)` | It is a second grammar again, and helps one form only. |

We keep the parser's tree by the statement's **shape**, which is its text without plain literals, and lower that again with the new ones
(`syntax/shape.rs`). Lowering makes constants in one place. A tree is kept only if every literal arrived there with its own value, so
`numeric(10, 2)` and anything that nobody thought of is simply parsed each time.

`booking_cost`, in the development profile, on a shared machine. Each is the best of three runs:

| call | `sqlparser` | `pg_query` |
| --- | --- | --- |
| `book`, prepared | 4.5 µs | 4.3 µs |
| `book` with literals | 26.6 µs | 13.3 µs |
| `book` with no plan cached, so that its body is parsed too | 319 µs | 371 µs |

## What went wrong

- **A short text can make a huge tree.** In `SET (a, b) = (1, 2)` the grammar gives each column a pointer to the whole row, and the library
  copies it for each. A thousand columns, in 4 KB, took 630 MB and 2.5 s, and nesting makes it exponential. We found it only because we were measuring
  memory for each kind of token. `syntax/cost.rs` counts those copies before the parser runs, and refuses a text with too many.
- **Nodes are large.** We guessed that the old estimates would do. A literal takes 850 bytes, as before, but a name or an operator takes 3,400, because
  each is a list with room for four nodes. The estimate that is paid before a parse now has the measured figures.
- **The decoder's limit on nesting** refuses a sum of 60 terms, so it is off. The parser's own limit is 10,000 levels, and we decode on a stack of up
  to 64 MiB, sized by the text. Our own wire does not use that decoder. `tests/engine/limits.rs` tries 17 kinds of nesting, to a depth of 200,000.
- **`scan_tokens` aborts on a text with no tokens**, such as an empty function body: it makes a slice from a null pointer. We call `scan`.
- **The binary did not link.** The library and LZ4 each bundle xxHash under the same names. Neither copy is called, so `server/build.rs` tells the linker to keep the first.

PostgreSQL's lexer reads a run of operator characters again for each token in it, so we also refuse a run of over 1,000.

## Left as it is

- The library keeps only the message of a syntax error, so clients get no position, and we tell the SQLSTATE from the wording.
- It is version 18's grammar, so a few things that 15 refuses are accepted, such as `1_000`.
- It takes one of the process's 1,024 thread-local keys for each thread that ever parses, and never gives it back. So idle threads for long statements are now kept.
