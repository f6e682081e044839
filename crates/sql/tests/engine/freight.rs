//! The freight workload's own schema, called as pgbench calls it.

use crate::database::Database;

const CALLS: &str =
    "ARRAY[('{BEANR,NLRTM}'::text[])[$4], ('{BEANR,NLRTM}'::text[])[$5], ('{BEANR,NLRTM}'::text[])[$4]]";

fn ports() -> Database {
    let mut database = Database::new(include_str!("../../../../workloads/freight/schema.sql"));
    for port in ["BEANR", "NLRTM", "SGSIN"] {
        let rows = format!(
            "INSERT INTO berth_plans SELECT '{port}', v, v, true, 1 FROM generate_series(1, 3) v;
             INSERT INTO sailings SELECT '{port}', v, 9, 9 FROM generate_series(1, 3) v;
             INSERT INTO slots SELECT '{port}', 1, s, false FROM generate_series(1, 9) s"
        );
        database.run_at(port, &rows);
    }
    database
}

#[test]
fn a_slot_is_sold_once_until_it_is_cancelled() {
    let mut database = ports();
    let book = format!("SELECT book('SGSIN', $1, $2, $3, {CALLS});");
    database.guesses = Some(None);
    assert_eq!(database.answer_with(&book, &["1", "5", "77", "2", "1"]), "booked");
    assert_eq!(database.guesses.take(), Some(None), "a booking's plan rests on no statistics");
    assert_eq!(database.memory.rows_read, 8);
    assert_eq!(database.answer_with(&book, &["1", "5", "78", "2", "1"]), "slot taken");
    assert_eq!(database.answer_with(&book, &["4", "5", "78", "2", "1"]), "berth closed");
    assert_eq!(database.answer("SELECT * FROM bookings"), "SGSIN,1,5,77,NLRTM BEANR NLRTM,4");
    assert_eq!(database.answer("SELECT quote('SGSIN', 1, '{NLRTM}')"), "8");
    assert_eq!(
        database.answer("SELECT voyage, count(*) FROM slots WHERE port = 'SGSIN' AND sold GROUP BY voyage"),
        "1,1"
    );
    assert_eq!(
        database.answer("SELECT count(*), sum(free::bigint * voyage) FROM sailings WHERE port = 'SGSIN'"),
        "3,53"
    );
    assert_eq!(database.answer_with("SELECT cancel('SGSIN', $1, $2)", &["1", "2"]), "cancelled");
    assert_eq!(database.answer_with("SELECT cancel('SGSIN', $1, $2)", &["1", "2"]), "no booking");
    assert_eq!(database.answer_with(&book, &["1", "5", "78", "2", "1"]), "booked");
}

#[test]
fn a_closed_berth_stops_quotes() {
    let mut database = ports();
    let replan = "SELECT replan('SGSIN', $1, ('{BEANR,NLRTM}'::text[])[$2], $3 > 1)";
    assert_eq!(database.answer_with(replan, &["2", "1", "1"]), "2");
    assert_eq!(database.answer("SELECT quote('SGSIN', 2, '{NLRTM}'), quote('SGSIN', 3, '{NLRTM}')"), "0,9");
    assert_eq!(database.answer("SELECT quote('SGSIN', 3, '{USLAX}')"), "55T03");
}

#[test]
fn a_pool_is_never_overdrawn() {
    let mut database = ports();
    database
        .run("INSERT INTO pools VALUES ('AE1', 1, 1, 1); INSERT INTO leases VALUES ('SGSIN', 'AE1', 1, 0)")
        .unwrap();
    let lease = "SELECT lease('SGSIN', ('{AE1}'::text[])[$1], $2, $3)";
    let answers = ["1", "1", "-1"].map(|boxes| database.answer_with(lease, &["1", "1", boxes]));
    assert_eq!(answers, ["leased", "pool empty", "leased"]);
}

#[test]
fn only_a_quote_is_known_not_to_write() {
    let Database { engine, mut memory, .. } = ports();
    let mut can_write = |text| engine.describe(text, &[], &mut memory).unwrap().can_write;
    assert!(!can_write("SELECT quote('SGSIN', $1, $2)"));
    assert!(can_write("SELECT book('SGSIN', $1, $2, $3, $4)"));
}
