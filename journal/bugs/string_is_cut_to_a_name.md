# A long string was cut short beside a `name`

**How it showed.** `nullif(repeat('a', 70)::varchar, 'b'::name)` had 63 characters, and such a string equalled the `name` of its first 63.

**Cause.** A comparison brings both sides to one type, and for `varchar` or `char` beside `name` it chose `name`. PostgreSQL compares the string as `text`.

**Fix.** `resolve_operator` (`crates/value/src/resolve.rs`) compares those pairs as `text`.

**Test.** `tests/sql/evaluation.slt`.

**Cost.** None known.
