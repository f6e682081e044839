# Some statements still went by UTC for a login in another zone

**How it showed.** With `TimeZone = Asia/Singapore` at login, `ADD COLUMN ... DEFAULT '2020-01-01'` filled every row with a time
eight hours off. So did a view, a CHECK, a UNION of a date and a `timestamptz`, `SELECT INTO`, a SQL function's result, and a
foreign key between the two kinds of timestamp. `IntervalStyle` was passed over in the same places.

**Cause.** The first fix noted only the casts that are part of an expression, and only in statements that are run, not in those
that are stored.

**Fix.** Every cast that the compiler makes is noted. DDL refuses to store a text with a local time in such a session, and to
compute a new column's value by the zone.

**Test.** `no_stored_text_or_hidden_cast_goes_by_utc_for_a_login_in_another_zone` in `crates/tidemark/tests/sessions/settings.rs`.

**Cost.** Such a session also gets `0A000` for JSON with a `timestamptz`, and for any ALTER of a table that has such a literal.
