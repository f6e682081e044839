# SQL values: matching PostgreSQL, cheaply and within bounds

**The problem.** What we accept must mean what it means in PostgreSQL 15. Yet a site runs transactions one at a time, so
the common operations must cost nanoseconds, no call may run for long, and a second run must repeat the first.

## Choices

These were made by reasoning; the alternatives were not built, so only what was chosen has numbers.

- **Resolve once, then call a function pointer.** All integer widths share one variant, so widening is free. A value is
  24 bytes and holds text of up to 23 bytes inline.
- **Numerics are a 64-bit coefficient and a scale, growing into `num-bigint`.** `rust_decimal` stops at 28 digits, and
  PostgreSQL's choice of scale for a quotient would have been ours to write on any library.
- **Limits:** 2,000 digits each side of the point (PostgreSQL has 131,072 before it), 32 MiB a value, and a step budget for LIKE.
- **Random values hash the seed with the time.** 64-bit seeds alone reach their birthday bound, 2^32, in two days at
  25,000 transactions a second, and would then repeat UUIDs.
- **Keys and rows carry a tag for each column,** so they read without the schema and a column can be passed or copied
  without decoding it. Equal values must share a key, so numeric, float and interval key columns are kept in the row too.

## Measured

`cargo run --release -p tidemark-value --example costs`, once, on a busy machine (load 25 on 32 cores):

| operation | time |
| --- | --- |
| integer `+`; text `=`; short text `\|\|`; numeric `+` | 11; 14; 32; 41 ns |
| three columns: encode a key; encode a row; decode a row | 40; 25; 135 ns |
| a 2,000-digit quotient; `ln` or a power to about 500 digits | 0.3; 0.4 to 0.6 ms |
| a hostile LIKE on 1 MB, until it is refused | 16 ms |
| `repeat` to 33 MB; `translate` of that | 61; 255 ms |

So one call is bounded but not always small. A budget for a whole transaction must count bytes as well as steps.

`--example differential -- sweep` puts 137,040 expressions (operators, functions and casts on every pair of 48 awkward
values) to this crate and to PostgreSQL 15.18. 129519 gave the same type and text, or the same SQLSTATE and message.
We refused 6891 as unsupported. The other 630 differ:

- 493 fail in both with different errors, mostly because PostgreSQL has overloads for ranges and jsonb that we lack;
- 71 fail only here: past the digit limit, forms that we lack, or where PostgreSQL overflows silently;
- 64 give another result: `varchar` is called `text` (48), `cbrt`'s last digit (10), and `right(x, -2147483648)` (6);
- 2 succeed only here (`trunc` of an untyped literal).

The tests replay about 580 hand-picked and random expressions with recorded outcomes, and need no PostgreSQL.

## Wrong guesses

- The recorded expressions all matched at once, bar the name of `varchar`, which suggested that little was left. The sweep
  then found wrong answers: a literal `||` a jsonb was joined as text, `-Infinity` to a huge odd power lost its sign, and
  `round` past the digit limit quietly gave fewer digits. The second is fixed and the others are now refused.
- The guard on exact powers estimated digits as `bits / 3`, which is zero for 2 and 3, so `3::numeric ^ 2000000000` would
  have stalled a node. Reading found that; the sweep had no such base. It is now a test.
