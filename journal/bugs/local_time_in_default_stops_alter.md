# A login in another time zone could not alter a table that had a local time in a default

**How it showed.** With `DEFAULT timestamptz '2020-01-01'` on one column, a client that had logged in with another zone than UTC got `0A000` for any ALTER
of the table, and for any INSERT that used the default. A CHECK with such a literal did the same.

**Cause.** Such a literal must not be stored from another zone, since it will be read in UTC. ALTER TABLE looked for one in all of the table's texts, old ones too.

**Fix.** It looks only at the texts that the statement gives, even if they are the same words again. A stored default or CHECK no longer counts as depending
on the session's zone for its literals: it was made in UTC, and PostgreSQL would have read them then.

**Test.** `a_local_time_that_a_table_already_has_stops_no_login_in_another_zone` in `crates/tidemark/tests/sessions/settings.rs`.

**Cost.** None.
