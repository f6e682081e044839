# A CHECK was proved in UTC for a session in another zone

**How it showed.** With `TimeZone = Asia/Tokyo` at login, `CHECK (moment::date = '2020-01-01')` was made over another site's row of 2 January there, and the CHECK that held got `23514`.
A CHECK on an interval's text was made likewise under `IntervalStyle = iso_8601`.

**Cause.** Such a session gets `0A000` for [whatever depends on those settings](login_zone_still_ignored_in_places.md). But the owners try a new CHECK without its session, and nothing asked first.

**Fix.** `for_older_rows` (`crates/sql/src/ddl/proof.rs`) gives the same refusal before it asks the owners.

**Test.** `tests/defects/schema/check_is_proved_in_another_zone.py`, which said DEFECT before the fix.

**Cost.** That refusal, which the session already got where only its own site writes the table. A session in UTC can add the CHECK.
