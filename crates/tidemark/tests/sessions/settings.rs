//! A setting is honoured or refused, and never accepted in vain.

use super::*;

#[test]
fn what_a_setting_would_change_is_changed_or_refused() {
    let (cluster, mut wire, _) = start();
    for refused in
        ["plpgsql.extra_errors = too_many_rows", "plpgsql.variable_conflict = use_column", "extra_float_digits = 0"]
    {
        wire.check(&format!("SET {refused}"), "!0A000; idle");
    }
    wire.check("SET extra_float_digits = 3; SET client_min_messages = info", "SET; SET; idle");
    wire.check("DO $$BEGIN RAISE WARNING 'stale'; END$$", "?01000; DO; idle");

    assert_eq!(wire.value("SET IntervalStyle = iso_8601; SELECT interval '1 day'"), "P1D");
    for shown in ["(interval '1 day')::text", "to_json(interval '1 day')", "concat(interval '1 day')"] {
        let replies = wire.query(&format!("SELECT {shown}")).replies();
        assert!(replies.ends_with("!0A000; idle"), "{replies}");
    }

    for (mut wire, value) in [(wire, "on"), (log_in_as(&cluster, "A", "till", "tidemark_writer"), "off")] {
        assert_eq!(wire.value("SHOW is_superuser"), value);
        assert_eq!(wire.value("SELECT current_setting('is_superuser') FROM stock LIMIT 1"), value);
    }
}

#[test]
fn a_cursor_draws_no_values_for_rows_that_may_never_be_fetched() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE SEQUENCE s", "CREATE SEQUENCE; idle");
    let replies = wire.query("BEGIN; DECLARE k CURSOR FOR SELECT nextval('s') FROM stock; FETCH 1 FROM k").replies();
    assert!(replies.contains("!0A000"), "{replies}");
}
