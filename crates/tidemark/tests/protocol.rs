//! The replies that PostgreSQL 15 gives, message by message. Tidemark runs statements later than PostgreSQL does and
//! takes replies back when one fails, and none of that may show.
//!
//! To check the expectations themselves, set `POSTGRES_DSN` to a PostgreSQL server and pass `--test-threads 1`.

mod support;

use std::io::{Read, Write};

use support::Cluster;
use support::wire::Wire;

const SCHEMA: &str = "CREATE TABLE t (owner text, id integer, body text, PRIMARY KEY (owner, id))";
const ENDLESS: &str = "CREATE OR REPLACE FUNCTION endless() RETURNS integer AS $$
    BEGIN FOR i IN 1..2000000000 LOOP FOR j IN 1..2000000000 LOOP END LOOP; END LOOP; RETURN 1; END $$ LANGUAGE plpgsql";

struct Server {
    dsn: String,
    _cluster: Option<Cluster>,
}

fn start() -> (Server, Wire) {
    let cluster = std::env::var("POSTGRES_DSN").is_err().then(|| Cluster::start("[sites]\nA = 1\n", ""));
    let dsn = cluster.as_ref().map_or_else(|| std::env::var("POSTGRES_DSN").unwrap(), |cluster| cluster.dsn("A"));
    let mut wire = Wire::connect(&dsn);
    let replies = wire.query(&format!("DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS u; {SCHEMA}; {ENDLESS}")).replies();
    assert!(replies.ends_with("CREATE FUNCTION; idle"), "{replies} {:?}", wire.error);
    (Server { dsn, _cluster: cluster }, wire)
}

#[test]
fn a_query_string_is_one_transaction_unless_it_says_otherwise() {
    let (_server, mut wire) = start();
    wire.check(" ; -- nothing", "empty; idle");
    wire.check(
        "INSERT INTO t VALUES ('A', 1); SELECT id FROM t; SELECT 1/0; SELECT 2",
        "INSERT 0 1; <id>; [1]; SELECT 1; !22012; idle",
    );
    wire.check(
        "INSERT INTO t VALUES ('A', 2); COMMIT; INSERT INTO t VALUES ('A', 3); SELECT 1/0",
        "INSERT 0 1; ?25P01; COMMIT; INSERT 0 1; !22012; idle",
    );
    wire.check(
        "INSERT INTO t VALUES ('A', 4); BEGIN; INSERT INTO t VALUES ('A', 5)",
        "INSERT 0 1; BEGIN; INSERT 0 1; open",
    );
    wire.check("BEGIN; ROLLBACK", "?25001; BEGIN; ROLLBACK; idle");
    wire.check(
        "BEGIN; DELETE FROM t; SELECT count(*) FROM t; ROLLBACK",
        "BEGIN; DELETE 1; <count>; [0]; SELECT 1; ROLLBACK; idle",
    );
    wire.check("INSERT INTO t VALUES ('A', 6); SELEC", "!42601; idle");
    wire.check("INSERT INTO t VALUES ('A', 2); BEGIN; SELECT 1", "!23505; idle");
    wire.check("SELECT id FROM t", "<id>; [2]; SELECT 1; idle");
}

#[test]
fn a_failed_block_takes_nothing_but_its_end() {
    let (_server, mut wire) = start();
    wire.check("BEGIN; INSERT INTO t VALUES ('A', 1); SELECT 1/0; COMMIT", "BEGIN; INSERT 0 1; !22012; failed");
    wire.check("SELECT 1", "!25P02; failed");
    wire.check("SHOW statement_timeout", "!25P02; failed");
    wire.parse("", "SELECT 1").check_sync("!25P02; failed");
    wire.statement("COMMIT", &[]).check_sync("parsed; bound; ROLLBACK; idle");
    wire.check("BEGIN; DO $$ BEGIN RAISE serialization_failure; END $$; COMMIT", "BEGIN; !40001; failed");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    wire.check("SELECT id FROM t", "<id>; SELECT 0; idle");
}

#[test]
fn copy_runs_only_a_statement_that_gives_rows() {
    let (_server, mut wire) = start();
    wire.check("COPY (DROP TABLE t) TO STDOUT", "!42601; idle");
    wire.check("COPY (DELETE FROM t) TO STDOUT", "!0A000; idle");
}

#[test]
fn read_only_transactions_refuse_writes() {
    let (_server, mut wire) = start();
    wire.check("CREATE OR REPLACE FUNCTION add() RETURNS integer AS $$ BEGIN INSERT INTO t VALUES ('A', 1); RETURN 1; END $$ LANGUAGE plpgsql", "CREATE FUNCTION; idle");
    for write in ["DELETE FROM t", "SELECT id FROM t FOR UPDATE", "COPY t FROM STDIN", "DROP TABLE t"] {
        wire.check("BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY", "BEGIN; open");
        wire.check(write, "!25006; failed");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
    wire.check("SET default_transaction_read_only = on", "SET; default_transaction_read_only=on; idle");
    wire.statement("SELECT add()", &[]).check_sync("parsed; bound; !25006; idle");
    wire.check("BEGIN READ WRITE; SELECT add(); COMMIT", "BEGIN; <add>; [1]; SELECT 1; COMMIT; idle");
}

#[test]
fn settings_follow_their_transaction() {
    let (server, mut wire) = start();
    let show = "SHOW statement_timeout";
    wire.check("SET statement_timeout = '90s'; SET application_name = 'desk'", "SET; SET; application_name=desk; idle");
    wire.check("SELECT 1/0; SET statement_timeout = '5min'; SET application_name = 'never'", "!22012; idle");
    wire.check("BEGIN; SET statement_timeout = 120000; SET LOCAL statement_timeout = '1h'", "BEGIN; SET; SET; open");
    assert_eq!(wire.value(show), "1h");
    assert_eq!(wire.value(&format!("COMMIT; {show}")), "2min");
    assert_eq!(wire.value(&format!("BEGIN; RESET statement_timeout; ROLLBACK; {show}")), "2min");
    wire.check("SET statement_timeout = 'soon'", "!22023; idle");
    wire.check("SET no_such_setting = 1", "!42704; idle");
    wire.check("SET server_version = '9'", "!55P02; idle");
    wire.check("DISCARD ALL", "DISCARD ALL; application_name=; idle");
    // What asyncpg's pool sends with each connection that comes back.
    wire.check(
        "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL",
        "<pg_advisory_unlock_all>; []; SELECT 1; CLOSE CURSOR ALL; UNLISTEN; RESET; idle",
    );

    let (mut wire, _) = Wire::log_in(&server.dsn, &[("options", r"-c statement_timeout=7min --my.note=a\ b")]);
    assert_eq!(wire.value(&format!("SET statement_timeout = 0; RESET ALL; {show}")), "7min");
    assert_eq!(wire.value("SHOW my.note"), "a b");
}

#[test]
fn all_that_follows_an_error_in_a_pipeline_is_skipped() {
    let (_server, mut wire) = start();
    wire.parse("insert", "INSERT INTO t VALUES ('A', $1)")
        .message(b'D', &[b"Sinsert\0"])
        .check_sync("parsed; (23); no data; idle");
    wire.bind("", "insert", &["1"], false).execute("", 0).bind("", "insert", &["1"], false).execute("", 0);
    wire.parse("later", "SELECT 1").message(b'C', &[b"Sinsert\0"]).statement("BEGIN", &[]);
    wire.check_sync("bound; INSERT 0 1; bound; !23505; idle");
    wire.bind("", "later", &[], false).check_sync("!26000; idle");

    // The error is found before the statement ahead of it has run.
    wire.bind("", "insert", &["1"], false).execute("", 0).bind("", "insert", &["x"], false).execute("", 0);
    wire.check_sync("bound; INSERT 0 1; !22P02; idle");
    wire.parse("insert", "SELECT 1").check_sync("!42P05; idle");
    wire.bind("", "insert", &[], false).check_sync("!08P01; idle");
    wire.parse("", "SELECT 1; SELECT 2").check_sync("!42601; idle");
    wire.check("SELECT id FROM t", "<id>; SELECT 0; idle");
}

#[test]
fn a_pipeline_sees_its_own_tables_and_commits_at_its_sync() {
    let (server, mut wire) = start();
    wire.statement("CREATE TABLE u (owner text PRIMARY KEY, n integer) WITH (tidemark.owner_column = owner)", &[]);
    wire.parse("", "INSERT INTO u VALUES ('A', $1) RETURNING n").bind("", "", &["7"], true).message(b'D', &[b"P\0"]);
    wire.execute("", 0)
        .check_sync(r"parsed; bound; CREATE TABLE; parsed; bound; <n>; [\x00\x00\x00\x07]; INSERT 0 1; idle");

    wire.statement("UPDATE u SET n = 8", &[]).message(b'H', &[]);
    assert_eq!(wire.replies_until(b"C"), "parsed; bound; UPDATE 1");
    assert_eq!(Wire::connect(&server.dsn).value("SELECT n FROM u"), "7");
    wire.check_sync("idle");
    assert_eq!(wire.value("SELECT n FROM u"), "8");

    wire.parse("all", "SELECT * FROM u").check_sync("parsed; idle");
    wire.check(
        "DROP TABLE u; CREATE TABLE u (owner text PRIMARY KEY, n text) WITH (tidemark.owner_column = owner)",
        "DROP TABLE; CREATE TABLE; idle",
    );
    assert!(wire.bind("", "all", &[], false).execute("", 0).message(b'S', &[]).replies().ends_with("!0A000; idle"));
}

#[test]
fn a_portal_gives_its_rows_in_parts() {
    let (_server, mut wire) = start();
    wire.check("INSERT INTO t VALUES ('A', 1), ('A', 2), ('A', 3); BEGIN", "INSERT 0 3; BEGIN; open");
    wire.parse("", "SELECT id FROM t ORDER BY id").bind("p", "", &[], false).execute("p", 1).execute("p", 1);
    wire.check_sync("parsed; bound; [1]; suspended; [2]; suspended; open");
    wire.execute("p", 5).execute("p", 0).check_sync("[3]; SELECT 1; SELECT 0; open");
    wire.check("COMMIT", "COMMIT; idle");
    wire.execute("p", 1).check_sync("!34000; idle");
    wire.statement("", &[]).check_sync("parsed; bound; empty; idle");
}

#[test]
fn copy_goes_both_ways_and_is_all_or_nothing() {
    let (_server, mut wire) = start();
    let copy = |wire: &mut Wire, sql: &str, parts: &[&[u8]], end: (u8, &[u8])| {
        assert!(wire.query(sql).replies().ends_with("copy in"));
        parts.iter().for_each(|part| _ = wire.message(b'd', &[part]));
        wire.message(end.0, &[end.1]).replies()
    };
    let done = (b'c', &b""[..]);
    assert_eq!(copy(&mut wire, "COPY t FROM STDIN", &[b"A\t1\ta\\t", b"b\nA\t2\t\\N\n"], done), "COPY 2; idle");
    assert_eq!(copy(&mut wire, "COPY t FROM STDIN", &[b"A\t3\tx\nA\t4\n"], done), "!22P04; idle");
    // Lines that do not all end in the same way, and end markers that are not on a line of their own.
    for (options, data, expected) in [
        ("", &b"A\t3\tx\r\nA\t4\ty\n"[..], "!22P04; idle"),
        ("(FORMAT csv)", b"A,3,x\nA,4,y\rA,5,z\n", "!22P04; idle"),
        ("", b"A\t3\tC:\\.x\n", "!22P04; idle"),
        ("", b"A\t3\tx\n\\.\r\n", "!22P04; idle"),
        ("", b"A\t3\tx\\.\nA\t4\ty\n", "!0A000; idle"),
    ] {
        assert_eq!(copy(&mut wire, &format!("COPY t FROM STDIN {options}"), &[data], done), expected);
    }
    assert_eq!(copy(&mut wire, "COPY t FROM STDIN", &[b"A\t3\tx\nA\t1\tx\n"], done), "!23505; idle");
    assert_eq!(copy(&mut wire, "COPY t FROM STDIN", &[b"A\t3\tx\n"], (b'f', b"no\0")), "!57014; idle");
    let csv = "BEGIN; COPY t (id, owner, body) FROM STDIN (FORMAT csv, HEADER)";
    assert_eq!(copy(&mut wire, csv, &[b"h\n5,A,\"\"\n"], done), "COPY 1; open");
    wire.check(
        "COMMIT; COPY t TO STDOUT",
        r"COMMIT; copy out; A\t1\ta\\tb\n; A\t2\t\\N\n; A\t5\t\n; copy done; COPY 3; idle",
    );
    wire.statement("COPY (SELECT id, body FROM t WHERE id > 1) TO STDOUT (FORMAT csv)", &[]);
    wire.check_sync(r#"parsed; bound; copy out; 2,\n; 5,\"\"\n; copy done; COPY 2; idle"#);
}

#[test]
fn an_endless_statement_ends_at_a_timeout_or_a_cancel_request() {
    let (server, mut wire) = start();
    for sql in ["SELECT endless()", "INSERT INTO t VALUES ('A', endless())"] {
        wire.check("SET statement_timeout = 200", "SET; idle");
        wire.statement(sql, &[]).message(b'S', &[]);
        assert!(wire.replies().ends_with("!57014; idle"));
        wire.check("SET statement_timeout = '1d'", "SET; idle");

        // A request that comes too early is ignored, so keep asking.
        let request = wire.cancel_request();
        std::thread::scope(|scope| {
            let statement = scope.spawn(|| wire.query(sql).replies());
            while !statement.is_finished() {
                let mut other = Wire::open(&server.dsn).stream;
                other.write_all(&request).unwrap();
                assert_eq!(other.read(&mut [0]).unwrap(), 0);
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
            assert!(statement.join().unwrap().ends_with("!57014; idle"));
        });
        assert!(wire.error[&'M'].contains("user request"));
    }
    wire.check("SELECT id FROM t", "<id>; SELECT 0; idle");
}

#[test]
fn bad_messages_get_an_error_or_end_their_own_connection() {
    let (server, mut wire) = start();
    assert_eq!(wire.message(b'Q', &[b"SELECT '\xff'\0"]).replies(), "!22021; idle");
    wire.parse("", "SELECT 1").message(b'B', &[b"\0\0\xff"]).check_sync("parsed; !08P01; idle");
    wire.message(b'D', &[b"X\0"]).check_sync("!08P01; idle");
    assert_eq!(wire.message(b'?', &[]).replies(), "!08P01; gone");
    for garbage in [&b"Q\x7f\xff\xff\xff"[..], b"Q\0\0\0\0"] {
        let mut wire = Wire::connect(&server.dsn);
        wire.stream.write_all(garbage).unwrap();
        assert!(wire.replies().ends_with("gone"));
    }
    let mut stranger = Wire::open(&server.dsn);
    stranger.stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert!(stranger.replies().ends_with("gone"));
    assert_eq!(Wire::log_in(&server.dsn.replace('@', "x@"), &[]).1, "!28P01; gone");
    assert_eq!(Wire::log_in(&server.dsn.replace("//", "//x"), &[]).1, "!28P01; gone");
    assert_eq!(Wire::connect(&server.dsn).value("SELECT 1"), "1");
}

#[test]
fn short_statements_with_long_descriptions_count_against_the_node_s_memory() {
    let cluster = Cluster::start("[sites]\nA = 1\n", "");
    let mut wire = Wire::connect(&cluster.dsn("A"));
    // Each has 65,535 parameters, so together they would keep 2.4 GiB.
    let is_refused = (0..9999).any(|number| {
        wire.parse(&format!("s{number}"), "SELECT current_setting($65535)").message(b'S', &[]).replies()
            == "!53200; idle"
    });
    assert!(is_refused);
}
