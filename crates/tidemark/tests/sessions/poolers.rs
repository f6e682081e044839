//! No request id is left on an idle connection, which a pooler may give to another client.

use super::*;

const NAME: &str = "SET tidemark.request_id = 'r'";
const NAMED: &str = "SELECT tidemark.request_id($1), take($2)";

fn start() -> (Cluster, Wire) {
    let take = "CREATE FUNCTION take(n integer) RETURNS integer LANGUAGE sql
        AS $$ UPDATE stock SET free = free - n WHERE owner = 'A' AND id = 1 RETURNING free $$";
    let cluster = Cluster::start("[sites]\nA = 1\n", &format!("{SCHEMA} {take}"));
    let wire = Wire::connect(&cluster.dsn("A"));
    (cluster, wire)
}

#[test]
fn an_id_that_would_outlast_its_transaction_is_refused() {
    let (cluster, mut wire) = start();
    for text in [
        NAME.to_owned(),
        "SELECT set_config('tidemark.request_id', 'r', false)".to_owned(),
        "SELECT tidemark.request_id('r')".to_owned(),
        format!("BEGIN; {NAME}; COMMIT"),
        format!("{TAKE}; {NAME}"),
        format!("BEGIN; {TAKE}; SAVEPOINT s; {NAME}; ROLLBACK TO s; COMMIT"),
    ] {
        // What was sent behind it must not run with no id.
        let replies = Wire::connect(&cluster.dsn("A")).query(&text).query(TAKE).replies();
        assert!(replies.ends_with("25P01; gone"), "{text}: {replies}");
        assert_eq!(wire.value(FREE), "10", "{text}");
    }
    for text in [format!("BEGIN; {NAME}; ROLLBACK"), format!("{NAME}; SET nonsense = 1")] {
        assert!(wire.query(&text).replies().ends_with("idle"));
        assert_eq!(wire.value("SHOW tidemark.request_id"), "", "{text}");
    }
    assert_eq!(wire.value(&format!("{NAME}; SELECT typname FROM pg_type WHERE oid = 25")), "text");
    assert_eq!(wire.value("SHOW tidemark.request_id"), "");
    assert_eq!(wire.value(&format!("BEGIN; {NAME}; SELECT typname FROM pg_type WHERE oid = 25")), "text");
    assert_eq!(wire.value("COMMIT; SHOW tidemark.request_id"), "");
    let replies = Wire::log_in(&cluster.dsn("A"), &[("tidemark.request_id", "r")]).1;
    assert!(replies.contains("25P01"), "{replies}");
}

#[test]
fn a_statement_carries_its_own_id() {
    let (cluster, mut wire) = start();
    for _ in 0..2 {
        let mut wire = Wire::connect(&cluster.dsn("A"));
        wire.statement(NAMED, &["a", "1"]).check_sync("parsed; bound; [a,9]; SELECT 1; idle");
        assert_eq!(wire.value("SELECT take(1), tidemark.request_id('b')"), "8,b");
        assert_eq!(wire.value(&format!("{TAKE} RETURNING free, tidemark.request_id('c')")), "7,c");
        assert!(wire.query("SELECT tidemark.request_id('d'); SELECT take(1)").replies().contains("[6]"));
        assert_eq!(wire.value(&format!("{NAME}; SELECT take(1)")), "5");
    }
    wire.statement(NAMED, &["a", "2"]).check_sync("parsed; bound; !55T06; idle");
    assert_eq!(wire.value("DROP FUNCTION take; SELECT 1"), "1");
    assert_eq!(wire.value("SELECT take(1), tidemark.request_id('b')"), "8,b");
    assert_eq!(wire.value(FREE), "5");
}

#[test]
fn a_call_that_could_name_no_transaction_is_refused() {
    let (_cluster, mut wire) = start();
    for (text, code) in [
        ("SELECT tidemark.request_id(NULL), take(1)", "22023"),
        ("SELECT tidemark.request_id(''); SELECT take(1)", "22023"),
        (&format!("SELECT tidemark.request_id('{}'), take(1)", "x".repeat(1025)), "22023"),
        ("SELECT tidemark.request_id('a' || 'b'), take(1)", "0A000"),
        ("SELECT tidemark.request_id('a'), tidemark.request_id('b'), take(1)", "0A000"),
        ("DO $$ BEGIN PERFORM tidemark.request_id('a'), take(1); END $$", "0A000"),
        ("CREATE VIEW named AS SELECT tidemark.request_id('a')", "0A000"),
        ("SET tidemark.request_id = 'a'; SELECT tidemark.request_id('b'), take(1)", "25001"),
    ] {
        let replies = wire.query(text).replies();
        assert!(replies.ends_with(&format!("!{code}; idle")), "{text}: {replies}");
    }
    assert_eq!(wire.value(FREE), "10");
}

#[test]
fn the_id_of_an_outdated_statement_does_not_go_to_the_next_client() {
    let (_cluster, mut wire) = start();
    let take = format!("{TAKE} RETURNING *");
    wire.parse("take", &take).check_sync("parsed; idle");
    wire.check("ALTER TABLE stock ADD note text", "ALTER TABLE; idle");
    let replies = wire.statement(NAME, &[]).bind("", "take", &[], false).execute("", 0).message(b'S', &[]).replies();
    assert!(replies.ends_with("!0A000; idle"), "{replies}");
    assert_eq!(wire.value(&take), "A,1,9,NULL");
    assert_eq!(wire.value(&format!("{NAME}; {take}")), "A,1,8,NULL");
}

#[test]
fn what_a_backup_says_of_direct_connections_is_taken_and_has_no_effect() {
    let cluster = Cluster::start("[sites]\nA = 1\n[settings]\ndirect_connection = true\n", SCHEMA);
    log_in_as(&cluster, "A", "desk", "tidemark_writer");
    let mut admin = Wire::connect(&cluster.dsn("A"));
    admin.check("ALTER ROLE desk SET tidemark.direct_connection = 'on'", "ALTER ROLE; idle");
    admin.check("SET tidemark.direct_connection = on", "!0A000; idle");
    assert!(connect_as(&cluster, "A", "desk").query(NAME).replies().ends_with("25P01; gone"));
}

#[test]
fn only_a_pipeline_that_jdbc_may_have_cut_is_refused() {
    let (cluster, mut other) = start();
    let mut jdbc = Wire::log_in(&cluster.dsn("A"), &[("DateStyle", "ISO")]).0;
    // An application's own SET does not change which driver it has.
    assert!(jdbc.query("SET DateStyle = 'ISO, MDY'").replies().ends_with("idle"));
    let send = |wire: &mut Wire, id: &str, count: usize| {
        wire.name(id);
        (1..count).for_each(|_| _ = wire.statement("UPDATE stock SET free = free + 1 WHERE id = 1", &[]));
        wire.message(b'S', &[]).replies()
    };
    assert!(send(&mut jdbc, "a", 255).ends_with("!25P01; idle"));
    assert_eq!(jdbc.value(FREE), "10");
    assert!(send(&mut jdbc, "a", 254).ends_with("UPDATE 1; idle"));
    assert!(send(&mut other, "b", 255).ends_with("UPDATE 1; idle"));
    assert_eq!(jdbc.value(FREE), (10 + 253 + 254).to_string());
}

#[test]
fn a_block_hears_that_it_has_committed_only_once_it_has_shown_every_statement() {
    let (cluster, _) = start();
    let send = |rest: &str| cluster.try_sql("A", &format!("BEGIN; SELECT tidemark.request_id('r'); {FREE}; {rest}"));
    send("SELECT take(1); COMMIT").unwrap();
    for rest in ["", "SELECT take(1)"] {
        let told = send(rest).unwrap_err();
        assert!(told.starts_with("55T05") && told.contains("has been used") && !told.contains("committed"), "{told}");
    }
    let told = send("SELECT take(1); COMMIT").unwrap_err();
    assert!(told.starts_with("55T05") && told.contains("already committed"), "{told}");
    assert!(send("SELECT take(2); COMMIT").unwrap_err().starts_with("55T06"));
}
