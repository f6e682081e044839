# A few floats printed with other last digits

**Found by** an independent test of the clients.

**How it showed.** `1e23::float8` printed as `1e+23`, and in PostgreSQL as `9.999999999999999e+22`. Both read back as the same number.

**Cause.** Rust's shortest digits round a tie up, and may lie on the edge of the number's interval. PostgreSQL's round to even, and stay inside.

**Fix.** `wire/float_text.rs` tells both cases exactly, in integers, and only then searches for the digits.

It had been left open for fear of indexes on a float's text. But those were refused, and they begin in format 12, when every node has the
new digits. Rows, keys and the feed store a float's bits, and the old digits in a backup read back as the same number. Text that a
client made from a float stays as it was stored. During a rolling upgrade, two nodes may print such a float differently.

**Cost.** Not measured. The usual case formats once, where it used to format twice.

**Test.** `tests/defects/sql/float_prints_other_last_digit.py`, and `floats_print_as_in_postgres` in `crates/sql/tests/engine/random_values.rs`.
