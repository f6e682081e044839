//! How much of a row each query asks for. That the answers are right all the same is shown by every other test, and by
//! `tests/sql/summaries.slt` in particular, since [`crate::memory`] hands out no more than was asked for.

use bytes::Bytes;
use tidemark_base::{Detail, Summary};
use tidemark_sql::summarize;
use tidemark_value::{Value, row};

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE sailings (port text, voyage int, capacity int, free int, note text, PRIMARY KEY (port, voyage));
    INSERT INTO sailings VALUES ('SGSIN', 1, 90, 50, '');
    CREATE FUNCTION has(n int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
        RETURN EXISTS (SELECT * FROM sailings WHERE port = 'SGSIN' AND voyage = 1 AND free >= n + 1); END $$";

#[test]
fn a_query_asks_for_no_more_than_it_uses() {
    let cases = [
        ("SELECT voyage FROM sailings", ""),
        ("SELECT 1 FROM sailings WHERE port = 'SGSIN' AND voyage = 1 AND free > 0", "1:0..1"),
        ("SELECT note FROM sailings WHERE voyage > 0 AND 7 >= free", "1:7..8 2"),
        ("SELECT free = 5, capacity IS NULL FROM sailings", "0:0..1 1:4..6"),
        ("SELECT count(*) FROM sailings WHERE CASE WHEN free BETWEEN 2 AND 9 THEN true END", "1:1..10"),
        ("SELECT has(3)", "1:3..4"),
        ("SELECT has(NULL)", ""),
        ("SELECT (SELECT free < g FROM sailings) FROM generate_series(20, 20) g", "1:19..20"),
        ("SELECT 1 FROM generate_series(1, 1) g JOIN sailings ON voyage = g AND free <> 0", "1:-1..1"),
        ("SELECT free FROM sailings WHERE free > 0", "1"),
        ("SELECT 1 FROM sailings WHERE free > capacity", "0 1"),
        ("SELECT 1 FROM sailings WHERE free > 0.5 OR capacity + 1 > 0", "0 1"),
        ("SELECT 1 FROM sailings WHERE free > (random() * 9)::int", "1"),
        ("SELECT 1 FROM sailings, generate_series(1, 2) g WHERE free > g", "1"),
        ("SELECT _version FROM sailings WHERE free > 0", "whole rows"),
        ("SELECT 1 FROM sailings WHERE free > 0 FOR UPDATE", "whole rows"),
        ("UPDATE sailings SET note = '' WHERE free > 0", "whole rows"),
    ];
    let mut database = Database::new(SCHEMA);
    for (query, expected) in cases {
        database.memory.last_summary = None;
        database.run(query).unwrap();
        let show = |(column, detail)| match detail {
            Detail::Whole => format!("{column}"),
            Detail::Clamped { low, high } => format!("{column}:{low}..{high}"),
        };
        let asked = database
            .memory
            .last_summary
            .as_ref()
            .map(|summary| summary.columns().map(show).collect::<Vec<_>>().join(" "));
        assert_eq!(asked.as_deref().unwrap_or("whole rows"), expected, "{query}");
    }
}

#[test]
fn rows_have_the_same_bytes_exactly_if_they_have_the_same_summary() {
    let summary = Summary::from_iter([(1, Detail::Clamped { low: 0, high: 1 }), (4, Detail::Whole)]);
    let of = |columns: &[Option<i64>]| {
        let mut value = Vec::new();
        columns.iter().for_each(|column| row::encode(&column.map_or(Value::Null, Value::Int), &mut value));
        summarize(&Bytes::from(value), &summary)
    };
    let some_room = of(&[Some(900), Some(500)]);
    assert_eq!(some_room, of(&[None, Some(1), Some(7), Some(8)]));
    assert_eq!(of(&[Some(1), Some(0)]), of(&[Some(2), Some(-300)]));
    // Sold out; unknown; and with a NULL where an older row has the default of an added column.
    for other in [&[Some(900), Some(0)][..], &[Some(900), None], &[Some(900), Some(500), None, None, None]] {
        assert_ne!(some_room, of(other));
    }
    let damaged = Bytes::from_static(&[0x3f]);
    assert_eq!(summarize(&damaged, &summary), damaged);
}
