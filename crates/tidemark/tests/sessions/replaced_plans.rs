//! With default settings a booking never goes by a plan whose replacement has been answered, and does not pay for that.

use super::*;

/// B's copies of A's rows are 300 ms behind.
const FAR_SITES: &str = r#"
    sites = { A = 1, B = 1 }
    links.A.B = 600
    copies.plans.A = ["B"]
    copies.bookings.A = ["B"]
"#;
const FREIGHT: &str = "
    CREATE TABLE plans (port text, voyage integer, open boolean, PRIMARY KEY (port, voyage));
    CREATE TABLE bookings (port text, id integer, PRIMARY KEY (port, id));
    CREATE TABLE invoices (port text, id integer, PRIMARY KEY (port, id));
    CREATE FUNCTION is_open(call text) RETURNS boolean LANGUAGE sql AS 'SELECT open FROM plans WHERE port = call AND voyage = 1';
    CREATE FUNCTION book(here text, n integer) RETURNS integer LANGUAGE sql
        AS $$ INSERT INTO bookings SELECT here, n WHERE is_open('A') RETURNING id $$;
    CREATE FUNCTION invoice(here text) RETURNS void LANGUAGE sql
        AS 'INSERT INTO invoices SELECT here, id FROM bookings WHERE port = here';";

fn start_far() -> (Cluster, Wire, Wire) {
    let cluster = Cluster::start(FAR_SITES, FREIGHT);
    let [mut at_a, at_b] = ["A", "B"].map(|site| Wire::connect(&cluster.dsn(site)));
    at_a.check("INSERT INTO plans VALUES ('A', 1, true)", "INSERT 0 1; idle");
    (cluster, at_a, at_b)
}

fn set_open(is_open: bool) -> String {
    format!("UPDATE plans SET open = {is_open} WHERE port = 'A' AND voyage = 1")
}

#[test]
fn no_booking_is_made_after_a_closing_has_been_answered_however_either_is_sent() {
    let (cluster, mut at_a, mut at_b) = start_far();
    at_a.check(&set_open(false), "UPDATE 1; idle");
    at_b.query("SELECT book('B', 1)").replies();

    at_a.check(&set_open(true), "UPDATE 1; idle");
    at_a.check(&format!("BEGIN; {}", set_open(false)), "BEGIN; UPDATE 1; open");
    at_a.check("COMMIT", "COMMIT; idle");
    at_b.query("BEGIN; SELECT book('B', 2)").replies();
    at_b.query("COMMIT").replies();

    // The first try has committed and is not answered yet when its repeat is sent.
    at_a.check(&set_open(true), "UPDATE 1; idle");
    let closing = format!("SET tidemark.request_id = 'close'; {}", set_open(false));
    std::thread::scope(|scope| {
        let (dsn, closing) = (cluster.dsn("A"), &closing);
        scope.spawn(move || Wire::connect(&dsn).check(closing, "SET; UPDATE 1; idle"));
        eventually(|| at_a.value("SELECT is_open('A')"), |is_open| is_open == "f");
        at_a.check(closing, "SET; UPDATE 1; idle");
        at_b.query("SELECT book('B', 3)").replies();
    });

    at_a.check(&set_open(true), "UPDATE 1; idle");
    eventually(|| at_b.query("SELECT book('B', 4)").replies(), |replies| replies.contains("[4]"));
    assert_eq!(at_b.value("SELECT array_agg(id) FROM bookings WHERE port = 'B'"), "{4}");
}

#[test]
fn a_retry_sees_the_answered_writes_of_an_unawaited_table_that_its_first_try_did_not_read() {
    let (cluster, mut at_a, mut at_b) = start_far();
    eventually(|| cluster.node_status("A-1")["lanes"]["unawaited_tables"].to_string(), |it| it.contains("bookings"));
    let first = "BEGIN; SELECT count(*) FROM invoices WHERE port = 'B'";
    at_b.query(&format!("{first}; INSERT INTO invoices VALUES ('B', 1)")).replies();
    cluster.await_rows("B", "INSERT INTO invoices VALUES ('B', 2) ON CONFLICT DO NOTHING", "");
    assert!(at_b.query("COMMIT").replies().contains("40001"));

    at_a.check("INSERT INTO bookings VALUES ('A', 1)", "INSERT 0 1; idle");
    let unless_booked = "INSERT INTO invoices SELECT 'B', 3 WHERE NOT EXISTS (SELECT FROM bookings WHERE port = 'A')";
    at_b.query(&format!("{first}; {unless_booked}")).replies();
    at_b.query("COMMIT").replies();
    assert_eq!(at_b.value("SELECT array_agg(id) FROM invoices WHERE port = 'B'"), "{2}");
}

#[test]
fn the_functions_show_the_unawaited_tables_before_the_first_booking() {
    let (cluster, ..) = start_far();
    let tables = || cluster.node_status("A-1")["lanes"]["unawaited_tables"].to_string();
    eventually(tables, |tables| tables == r#"["bookings"]"#);
}
