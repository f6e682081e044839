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

fn call_with(wire: &mut Wire, statement: &str, values: &[&str]) -> String {
    wire.bind("", statement, values, false).execute("", 0).message(b'S', &[]).replies()
}

#[test]
fn a_block_of_calls_in_one_piece_is_answered_as_one_through_named_portals() {
    let (_cluster, mut wire, _) = start();
    let statements = [
        ("begin", "BEGIN"),
        ("start", "START TRANSACTION READ ONLY"),
        ("commit", "COMMIT"),
        ("read", FREE),
        ("write", "UPDATE stock SET free = free WHERE owner = 'A' AND id = 1 RETURNING free"),
        ("fail", "SELECT free / 0 FROM stock"),
    ];
    statements.iter().for_each(|(name, sql)| wire.parse(name, sql).check_sync("parsed; idle"));
    let (mut different, mut portals) = (std::collections::BTreeSet::new(), 0);
    for (number, is_pipelined) in (0..6usize.pow(3)).flat_map(|number| [(number, false), (number, true)]) {
        let names = [number % 6, number / 6 % 6, number / 36, 2].map(|at| statements[at].0);
        let [short, long] = [false, true].map(|is_named| {
            let mut replies = Vec::new();
            for (at, name) in names.iter().enumerate() {
                portals += 1;
                let portal = if is_named { portals.to_string() } else { String::new() };
                wire.bind(&portal, name, &[], false)
                    .message(b'D', &[b"P", portal.as_bytes(), b"\0"])
                    .execute(&portal, 0);
                if !is_pipelined || at >= 2 {
                    replies.push(wire.message(b'S', &[]).replies());
                }
            }
            replies
        });
        assert_eq!(short, long, "{names:?}");
        different.insert(short);
    }
    assert!(different.len() > 100, "{}", different.len());
}

/// With an OFFSET a query always takes the machine.
#[test]
fn a_row_fetched_by_its_key_is_the_one_that_the_machine_finds() {
    let (cluster, mut founder, _) = start();
    founder.check(
        "CREATE TABLE wide (owner text, id integer, code text, gone integer, note text, PRIMARY KEY (owner, id, code));
         INSERT INTO wide VALUES ('A', 1, 'x', 1, 'short'), ('A', 2, '', 2, repeat('long', 9000)), ('A', 3, 'x', 3, NULL)",
        "CREATE TABLE; INSERT 0 3; idle",
    );
    founder.check("ALTER TABLE wide DROP gone, ADD added integer DEFAULT 7", "ALTER TABLE; idle");
    founder.check("CREATE ROLE nobody LOGIN PASSWORD 'secret'", "CREATE ROLE; idle");
    let mut nobody = connect_as(&cluster, "A", "nobody");
    let mut different = std::collections::BTreeSet::new();
    let mut compare = |wire: &mut Wire| {
        for outputs in ["*", "note", "added, code", "id, id", "_version", ""] {
            for (owner, names) in [("$1", ["A", "B", ""]), ("('{A,NULL}'::text[])[$1]", ["1", "2", "3"])] {
                let sql =
                    format!("SELECT {outputs} FROM wide WHERE owner = {owner} AND id = $2 AND code = $3 LIMIT 21");
                let keys = [["1", "x"], ["2", ""], ["3", "x"], ["4", "x"], ["1", "y"]];
                for values in names.iter().flat_map(|name| keys.map(|[id, code]| [name, id, code])) {
                    let [direct, usual] = [sql.clone(), format!("{sql} OFFSET 0")]
                        .map(|sql| wire.statement(&sql, &values).message(b'S', &[]).replies());
                    assert_eq!(direct, usual, "{sql} with {values:?}");
                    different.insert(direct);
                }
            }
        }
    };
    compare(&mut founder);
    compare(&mut nobody);
    founder.check(
        "BEGIN; DELETE FROM wide WHERE id = 3; INSERT INTO wide VALUES ('A', 4, 'x', 'new'); UPDATE wide SET added = 8 WHERE id = 1",
        "BEGIN; DELETE 1; INSERT 0 1; UPDATE 1; open",
    );
    compare(&mut founder);
    founder.check("COMMIT", "COMMIT; idle");
    assert!(different.iter().any(|replies| replies.contains("!42501")));
    assert!(different.len() > 20, "{}", different.len());
}

/// Such an answer is kept as it is, and not by its digest.
#[test]
fn a_commit_notices_any_change_of_a_short_answer() {
    let (_cluster, mut wire, mut other) = start();
    wire.parse("free", "SELECT free FROM stock WHERE owner = 'A' AND id = $1").check_sync("parsed; idle");
    for (change, commit) in [
        ("UPDATE stock SET free = free WHERE id = 2", "COMMIT; idle"),
        ("UPDATE stock SET free = 266 WHERE id = 2", "!40001; idle"),
        ("UPDATE stock SET free = 0 WHERE id = 2", "!40001; idle"),
        ("UPDATE stock SET free = NULL WHERE id = 2", "!40001; idle"),
        ("DELETE FROM stock WHERE id = 2", "!40001; idle"),
        ("INSERT INTO stock VALUES ('A', 2, NULL)", "!40001; idle"),
        ("ALTER TABLE stock ALTER free TYPE bigint", "!40001; idle"),
    ] {
        // Or it would be taken for a retry, and keep the other waiting.
        wire.value("SELECT 1");
        wire.check("BEGIN", "BEGIN; open");
        assert!(call_with(&mut wire, "free", &["2"]).ends_with("open"));
        wire.check(TAKE, "UPDATE 1; open");
        assert!(!other.query(change).replies().contains('!'));
        wire.check("COMMIT", commit);
    }
}

#[test]
fn an_open_block_does_not_keep_rights_that_its_role_has_lost() {
    let (cluster, mut founder, _) = start();
    let mut clerk = log_in_as(&cluster, "A", "clerk", "tidemark_admin");
    clerk.parse("free", FREE).check_sync("parsed; idle");
    clerk.check("BEGIN", "BEGIN; open");
    assert!([(); 3].iter().all(|()| call(&mut clerk, "free").contains("[10]")));
    founder.check("REVOKE tidemark_admin FROM clerk; GRANT tidemark_writer TO clerk", "REVOKE ROLE; GRANT ROLE; idle");
    clerk.check("CREATE TABLE more (id integer PRIMARY KEY)", "!42501; failed");
}
