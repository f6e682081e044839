//! `tidemark.scope` and `tidemark each`, on real sites. The engine's own tests have the many forms of a statement.

use crate::support::wire::Wire;
use crate::support::{Cluster, eventually};
use crate::{connect_as, log_in_as};

const SITES: &str = "
    sites = { A = 1, B = 1 }
    links.A.B = 5
    groups.G = ['B', 'A']
    copies.plans.B = ['A']
    [settings]
    order = ['B', 'A']
    scope = 'all'
";
const SCHEMA: &str = "
    CREATE TABLE slots (port text, id int, price int, PRIMARY KEY (port, id));
    CREATE TABLE plans (port text PRIMARY KEY) WITH (tidemark.owner_column = port);
    CREATE TABLE rates (id int PRIMARY KEY, cents int);
    INSERT INTO rates VALUES (1, 100);
    CREATE VIEW priced AS SELECT * FROM slots;
    CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM slots'";

fn start() -> (Cluster, Wire) {
    let cluster = Cluster::start(SITES, SCHEMA);
    for (site, owner) in [("A", "A"), ("A", "G"), ("B", "B")] {
        for row in [format!("slots VALUES ('{owner}', 1, 7)"), format!("plans VALUES ('{owner}')")] {
            cluster.await_rows(site, &format!("INSERT INTO {row} ON CONFLICT DO NOTHING"), "");
        }
    }
    cluster.await_rows("A", "SELECT count(*) FROM plans", "3");
    let mut wire = Wire::connect(&cluster.dsn("A"));
    wire.check("SET statement_timeout = '100s'; SET client_min_messages = error", "SET; SET; idle");
    (cluster, wire)
}

#[test]
fn a_row_is_found_by_the_id_that_it_has_just_been_given() {
    let (_cluster, mut wire) = start();
    let table = "CREATE TABLE orders (id bigserial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')";
    wire.check(table, "CREATE TABLE; idle");
    wire.check("INSERT INTO orders DEFAULT VALUES", "INSERT 0 1; idle");
    for id in ["currval('orders_id_seq')", "lastval()"] {
        assert_eq!(wire.value(&format!("SELECT port FROM orders WHERE id = {id}")), "A");
        let drawing = format!("SELECT nextval('orders_id_seq') FROM orders WHERE id = {id}");
        assert!(wire.query(&drawing).replies().contains("55T03"), "its later rows could have any id");
    }
}

#[test]
fn every_way_to_read_follows_the_scope() {
    let (_cluster, mut wire) = start();
    for query in [
        "SELECT * FROM priced",
        "SELECT total()",
        "COPY slots TO STDOUT",
        "COPY (SELECT id FROM priced) TO STDOUT",
        "BEGIN; DECLARE c CURSOR FOR SELECT * FROM slots; FETCH 1 FROM c",
        "DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM slots LOOP EXIT; END LOOP; END $$",
        "UPDATE slots SET price = price",
    ] {
        for (scope, is_refused) in [("all", true), ("own", false), ("held", false)] {
            wire.check(&format!("SET tidemark.scope = '{scope}'"), "SET; idle");
            let replies = wire.query(query).replies();
            assert_eq!([replies.contains("!55T03"), replies.contains('!')], [is_refused; 2], "{query}: {replies}");
            wire.query("ROLLBACK").replies();
        }
    }
    // Each statement runs again at COMMIT under the scope that it had.
    wire.check("RESET tidemark.scope; BEGIN", "RESET; BEGIN; open");
    for (scope, count) in [("own", "2"), ("held", "3")] {
        assert_eq!(wire.value(&format!("SET LOCAL tidemark.scope = {scope}; SELECT count(*) FROM plans")), count);
    }
    wire.check("UPDATE slots SET price = 8; SET LOCAL tidemark.scope = 'all'", "UPDATE 2; SET; open");
    wire.check("COMMIT", "COMMIT; idle");
    wire.check("SET tidemark.scope = mine", "!22023; idle");
}

#[test]
fn a_session_has_the_scope_of_its_role_or_else_of_the_cluster() {
    let (cluster, mut wire) = start();
    let scope = || connect_as(&cluster, "A", "desk").value("SHOW tidemark.scope");
    assert_eq!(log_in_as(&cluster, "A", "desk", "tidemark_writer").value("SHOW tidemark.scope"), "all");
    cluster.write("cluster.toml", &SITES.replace("'all'", "'held'"));
    cluster.run("apply cluster.toml");
    eventually(scope, |scope| scope == "held");
    for (change, expected) in [("SET tidemark.scope = own", "own"), ("RESET tidemark.scope", "held")] {
        cluster.await_rows("A", &format!("ALTER ROLE desk {change}"), "");
        eventually(scope, |scope| scope == expected);
    }
    assert_eq!(wire.value("SHOW tidemark.scope"), "all");
}

#[test]
fn an_advisory_lock_has_one_holder_in_the_cluster_unless_the_scope_is_narrower() {
    let (cluster, mut at_a) = start();
    let lock = "SELECT pg_try_advisory_lock(42)";
    let mut at_b = Wire::connect(&cluster.dsn("B"));
    assert_eq!(at_a.value(lock), "t");
    for call in [lock, "SELECT pg_advisory_xact_lock(42)", "SELECT pg_advisory_lock_shared(42)"] {
        assert!(at_b.query(call).replies().contains("!55T03"));
        assert!(at_b.error[&'H'].starts_with("Connect to A."), "{:?}", at_b.error);
    }
    assert_eq!(at_b.value(&format!("SET tidemark.scope = own; {lock}")), "t");
}

#[test]
fn each_writes_every_owners_rows_once() {
    let (cluster, mut wire) = start();
    let each = |sql: &str, options: &str| {
        let output = cluster.command(&format!("each {options}")).arg(sql).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let check = |sql: &str, expected: &str| {
        let (is_done, said) = each(sql, "");
        assert!(is_done && said.contains(expected), "{said}");
    };
    cluster.await_rows(
        "A",
        "CREATE TABLE IF NOT EXISTS fares (port text PRIMARY KEY, cents int CHECK (cents < 900)) WITH (tidemark.owner_column = port)",
        "",
    );
    check("INSERT INTO fares SELECT port, price * 100 FROM slots", "A, for A, G: INSERT 0 2\nB, for B: INSERT 0 1");
    check("UPDATE rates SET cents = cents + 1; -- at its home", "UPDATE 1");
    cluster.await_rows("A", "SET tidemark.max_lag = 0; SELECT cents FROM rates", "101");

    // It fails at one site, and the other does not repeat it.
    let raise = "UPDATE fares SET cents = cents + 50";
    cluster.await_rows("A", "UPDATE fares SET cents = 899 WHERE port = 'A'", "");
    let (is_done, said) = each(raise, "");
    assert!(!is_done && said.contains("no effect: 23514") && said.contains("B: UPDATE 1"), "{said}");
    cluster.await_rows("A", "UPDATE fares SET cents = 700 WHERE port = 'A'", "");
    assert!(each(raise, &said[said.find("--resume").unwrap()..]).0);
    for site in ["A", "B"] {
        cluster.await_rows(
            site,
            "SET tidemark.max_lag = 0; SET tidemark.scope = own; SELECT cents FROM fares",
            "750\n750",
        );
    }

    for (sql, expected) in [
        ("UPDATE fares SET cents = total()", "55T03"),
        ("DROP TABLE fares", "0A000"),
        ("DELETE FROM fares; DELETE FROM slots", "give one"),
    ] {
        let (is_done, said) = each(sql, "");
        assert!(!is_done && said.contains(expected), "{said}");
    }
    wire.check("SET tidemark.scope = own; DROP TABLE fares", "SET; !55T03; idle");

    let file = cluster.path("data/resolved-cluster.toml");
    let without_group = String::from_iter(
        std::fs::read_to_string(&file).unwrap().split_inclusive('\n').filter(|line| !line.starts_with("G = [")),
    );
    std::fs::write(file, without_group).unwrap();
    let (is_done, said) = each(raise, "");
    assert!(!is_done && said.contains("has not heard of G") && !said.contains("UPDATE"), "{said}");
}
