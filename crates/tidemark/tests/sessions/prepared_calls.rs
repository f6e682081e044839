//! The short path for a prepared call gives what the long one does, and what a node keeps of a statement never outlasts its truth.

use super::*;

fn call(wire: &mut Wire, statement: &str) -> String {
    wire.bind("", statement, &[], false).execute("", 0).message(b'S', &[]).replies()
}

/// A portal with a name always takes the long path.
#[test]
fn a_call_in_one_piece_is_answered_as_one_through_a_named_portal() {
    let (_cluster, mut wire, _) = start();
    let statements = [
        "SELECT free / $1 FROM stock WHERE owner = 'A' AND id = 1",
        "UPDATE stock SET free = free * $1 WHERE owner = 'A' AND id = 1",
        "UPDATE stock SET free = free * $1 WHERE owner = 'A' AND id = 2 RETURNING id",
        "SELECT tidemark.request_id($1), 1",
        "SHOW tidemark.scope",
    ];
    let mut different = std::collections::BTreeSet::new();
    for (number, sql) in statements.iter().enumerate() {
        wire.parse(&number.to_string(), sql).check_sync("parsed; idle");
    }
    for statement in ["0", "1", "2", "3", "4", "missing"] {
        for values in [&["1"][..], &["0"], &["-1"], &["x"], &[""], &[], &["1", "1"]] {
            for (is_described, is_binary) in [(false, false), (true, false), (true, true)] {
                let [short, long] = ["", "named"].map(|portal| {
                    wire.bind(portal, statement, values, is_binary);
                    if is_described {
                        wire.message(b'D', &[b"P", portal.as_bytes(), b"\0"]);
                    }
                    wire.execute(portal, 0).message(b'S', &[]).replies()
                });
                assert_eq!(short, long, "{statement} with {values:?}");
                different.insert(short);
            }
        }
    }
    assert!(different.len() > 12, "{different:#?}");
    // Cut short, and with a byte too many.
    for body in [&b"\x000\0\0\0\0\x01\0\0\0\x091\0\0"[..], b"\x000\0\0\0\0\x01\0\0\0\x011\0\0\0"] {
        wire.message(b'B', &[body]).execute("", 0).check_sync("!08P01; idle");
    }
}

#[test]
fn a_call_that_was_known_to_read_runs_at_the_present_under_another_path_or_schema() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    let define = |name: &str, body: &str| {
        let sql =
            format!("CREATE OR REPLACE FUNCTION {name}() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN {body} END $$");
        cluster.await_rows("B", &sql, "");
    };
    // It writes nothing on an old view, so only its class can keep it from there.
    let may_write =
        "IF EXISTS (SELECT 1 FROM notes WHERE owner = 'A') THEN DELETE FROM notes WHERE owner = 'B'; END IF; RETURN 2;";
    cluster.await_rows("B", "CREATE SCHEMA other", "");
    for (name, body) in [("f", "RETURN 1;"), ("g", "RETURN 1;"), ("other.f", may_write)] {
        define(name, body);
    }
    let [mut first, mut second] = [(); 2].map(|()| Wire::connect(&cluster.dsn("B")));
    for wire in [&mut first, &mut second] {
        wire.parse("f", "SELECT f()").parse("g", "SELECT g()").check_sync("parsed; parsed; idle");
    }
    assert!(call(&mut first, "g").contains("[1]"));
    define("g", may_write);
    cluster.await_rows("B", "SET tidemark.max_lag = 0; SELECT count(*) FROM notes", "0");
    stall_copy_of_a(&cluster);
    assert_eq!(call(&mut first, "g"), "bound; !55T02; idle");
    assert!(call(&mut first, "f").contains("[1]"));
    second.check("SET search_path = other, public", "SET; idle");
    assert_eq!(call(&mut second, "f"), "bound; !55T02; idle");
}

#[test]
fn a_known_call_is_refused_to_another_role_and_after_a_revocation() {
    let (cluster, mut founder, _) = start();
    let mut reader = log_in_as(&cluster, "A", "guest", "tidemark_reader");
    founder.check("CREATE ROLE nobody LOGIN PASSWORD 'secret'", "CREATE ROLE; idle");
    founder.check("GRANT SELECT ON stock TO nobody", "GRANT; idle");
    let mut limited = connect_as(&cluster, "A", "nobody");
    for wire in [&mut founder, &mut reader, &mut limited] {
        wire.parse("free", FREE).check_sync("parsed; idle");
        assert!([(); 3].iter().all(|()| call(wire, "free").contains("[10]")));
    }
    founder.check("REVOKE SELECT ON stock FROM nobody", "REVOKE; idle");
    assert!(call(&mut founder, "free").contains("[10]"));
    assert_eq!(call(&mut limited, "free"), "bound; !42501; idle");
    founder.check("REVOKE tidemark_reader FROM guest", "REVOKE ROLE; idle");
    assert!(call(&mut founder, "free").contains("[10]"));
    assert_eq!(call(&mut reader, "free"), "bound; !42501; idle");
}
