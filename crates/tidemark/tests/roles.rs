//! Roles: what each may do, by every way in, and what strangers can learn.

mod support;

use std::io::{Read, Write};
use std::net::TcpStream;

use bytes::BytesMut;
use postgres::{Client, Config, NoTls, SimpleQueryMessage};
use postgres_protocol::message::frontend;
use support::{Cluster, NOTES, THREE_SITES, eventually};

const SCHEMA: &str = "
CREATE FUNCTION save(n integer) RETURNS integer AS $$
BEGIN IF n > 0 THEN INSERT INTO notes VALUES ('A', n, ''); END IF; RETURN n; END $$ LANGUAGE plpgsql;
CREATE ROLE chief LOGIN PASSWORD 'chief-secret' IN ROLE tidemark_admin;
CREATE ROLE desk LOGIN PASSWORD 'desk-secret' IN ROLE tidemark_writer;
CREATE USER auditor PASSWORD 'auditor-secret';
GRANT tidemark_reader TO auditor;
";
const ONE_NODE: &str = "[sites]\nA = 1\n";

#[test]
fn neither_readers_nor_writers_can_take_all_the_connections() {
    // A low limit on open files leaves the node room for only a few hundred.
    let cluster = Cluster::new(ONE_NODE, &format!("{NOTES}{SCHEMA}"));
    let mut up = std::process::Command::new("sh");
    up.args(["-c", &format!("ulimit -n 700 && exec '{}' {}", env!("CARGO_BIN_EXE_tidemark"), support::up())]);
    assert!(up.current_dir(cluster.path("")).env("TIDEMARK_DIR", "data").output().unwrap().status.success());
    let address = cluster.dsn("A-1").rsplit_once('@').unwrap().1.to_owned();
    let log_in = |user: &str| support::wire::Wire::log_in(&format!("postgresql://{user}:{user}-secret@{address}"), &[]);
    let take_all = |user| {
        let mut taken = Vec::new();
        while taken.iter().all(|(_, replies): &(_, String)| replies.ends_with("idle")) {
            taken.extend(std::thread::scope(|scope| {
                [(); 8].map(|()| scope.spawn(|| log_in(user))).map(|login| login.join().unwrap())
            }));
        }
        assert!(taken.iter().any(|(_, replies)| replies.contains("!53300")));
        taken
    };
    let _readers = take_all("auditor");
    log_in("desk").0.check("SELECT save(1)", "<save>; [1]; SELECT 1; idle");
    let _writers = take_all("desk");
    assert_eq!(cluster.try_sql("A", "SELECT save(2)").unwrap(), "2");
}

#[test]
fn a_role_may_do_only_what_its_group_may_at_every_node() {
    let cluster = start(THREE_SITES);
    let schema_changes = [
        "CREATE TABLE other (owner text PRIMARY KEY) WITH (tidemark.owner_column = owner)",
        "/* first */ drop table if exists nothing",
        "DROP FUNCTION save",
        "CREATE INDEX ON notes (body)",
        "ALTER TABLE notes ADD COLUMN extra text",
        "ALTER ROLE desk SUPERUSER",
        "GRANT tidemark_admin TO desk",
        "SELECT 1; CREATE USER friend",
    ];
    let writes = [
        "INSERT INTO notes VALUES ('A', 9, '')",
        "UPDATE notes SET body = 'x' WHERE false",
        "DELETE FROM notes",
        "SELECT save(9)",
        "DO $$ BEGIN PERFORM save(9); END $$",
        "SELECT * FROM notes WHERE owner = 'A' FOR UPDATE",
        "SET tidemark.request_id = 'mine'; SELECT save(9)",
        "BEGIN READ WRITE; SELECT save(9); COMMIT",
    ];
    for (node, id) in ["A-1", "A-2", "A-3"].into_iter().zip(1..) {
        for (user, refused) in [("desk", &schema_changes[..]), ("auditor", &schema_changes), ("auditor", &writes)] {
            let mut client = log_in(&cluster, node, user);
            for sql in refused {
                assert_eq!(ask(&mut client, sql), "42501", "{user} at {node}: {sql}");
                ask(&mut client, "ROLLBACK");
                // The same from a snapshot.
                ask(&mut client, "BEGIN");
                assert_eq!(ask(&mut client, sql), "42501", "{user} at {node}, in a block: {sql}");
                ask(&mut client, "ROLLBACK");
            }
        }
        let (mut desk, mut auditor) = (log_in(&cluster, node, "desk"), log_in(&cluster, node, "auditor"));
        assert_eq!(copy(&mut auditor, 9), "42501");
        assert_eq!(copy(&mut desk, 10 + id), "1");
        assert_eq!(ask(&mut desk, &format!("SELECT save({id})")), id.to_string());
        assert_eq!(ask(&mut auditor, "SELECT save(0)"), "0");
    }
    let mut auditor = log_in(&cluster, "B", "auditor");
    eventually(|| ask(&mut auditor, "SELECT id FROM notes ORDER BY id"), |ids| ids == "1 2 3 11 12 13");
    assert_eq!(ask(&mut log_in(&cluster, "C", "chief"), schema_changes[0]), "");
}

#[test]
fn a_role_logs_in_and_reads_at_a_node_that_is_cut_off() {
    let cluster = start(THREE_SITES);
    cluster.save_note("A", 1);
    cluster.await_notes("A-1", "A", &[1]);
    cluster.await_notes("B", "A", &[1]);
    cluster.run("fault partition A-1 B rest");
    for node in ["A-1", "B"] {
        let mut auditor = log_in(&cluster, node, "auditor");
        eventually(|| ask(&mut auditor, "SELECT id FROM notes WHERE owner = 'A'"), |ids| ids == "1");
    }
}

#[test]
fn a_site_that_has_not_heard_of_an_object_does_not_claim_to_have_dropped_it() {
    let cluster = start(THREE_SITES);
    let mut chief = log_in(&cluster, "C", "chief");
    cluster.run("fault partition C rest");
    eventually(|| cluster.try_sql("A", "CREATE ROLE late").map(drop), Result::is_ok).unwrap();
    // Only a role can be made without it.
    let refusal = cluster.try_sql("A", "CREATE TABLE late (n integer); ALTER TABLE notes ADD late text").unwrap_err();
    assert!(refusal.starts_with("55T01"), "{refusal}");
    for sql in ["DROP ROLE IF EXISTS late", "DROP TABLE IF EXISTS late", "ALTER TABLE notes DROP IF EXISTS late"] {
        assert_eq!(ask(&mut chief, sql), "55T01", "{sql}");
    }
}

#[test]
fn a_change_to_a_role_reaches_its_open_connections() {
    let cluster = start(ONE_NODE);
    let (mut chief, mut desk) = (log_in(&cluster, "A", "chief"), log_in(&cluster, "A", "desk"));
    assert_eq!(ask(&mut desk, "BEGIN; SELECT save(1)"), "1");
    assert_eq!(ask(&mut chief, "GRANT tidemark_reader TO desk; REVOKE tidemark_writer FROM desk"), "");
    // The snapshot allowed it, but COMMIT runs it again.
    assert_eq!(ask(&mut desk, "COMMIT"), "42501");
    assert_eq!(ask(&mut desk, "SELECT save(1)"), "42501");
    assert_eq!(ask(&mut desk, "SELECT count(*) FROM notes"), "0");

    assert_eq!(ask(&mut chief, "REVOKE tidemark_reader FROM desk"), "");
    assert_eq!(ask(&mut desk, "SELECT count(*) FROM notes"), "42501");
    assert_eq!(ask(&mut chief, "DROP ROLE desk; CREATE USER desk SUPERUSER PASSWORD 'desk-secret'"), "");
    // The node may end the connection while this is running, which stops it.
    assert_refused_or_closed(&mut desk, "SELECT count(*) FROM notes", &["42501", "57014"]);
    assert_eq!(ask(&mut log_in(&cluster, "A", "desk"), "DROP ROLE auditor"), "");

    for (sql, code) in [
        ("CREATE ROLE desk", "42710"),
        ("CREATE ROLE tidemark", "42710"),
        ("DROP ROLE tidemark", "42939"),
        ("ALTER ROLE tidemark PASSWORD 'mine'", "42939"),
        ("CREATE ROLE tidemark_admin LOGIN", "42939"),
        ("ALTER ROLE auditor LOGIN", "42704"),
        ("GRANT nobody TO desk", "42704"),
        ("GRANT desk TO desk", "0LP01"),
        ("CREATE ROLE twice LOGIN NOLOGIN", "42601"),
        ("CREATE ROLE brief VALID UNTIL '2030-01-01'", "0A000"),
        ("GRANT SELECT (body) ON notes TO desk", "0A000"),
        ("GRANT EXECUTE ON notes TO desk", "0LP01"),
        ("GRANT SELECT ON notes, nothing TO desk", "42P01"),
        ("GRANT SELECT ON notes TO nobody", "42704"),
        ("REVOKE SELECT ON notes FROM tidemark_reader", "0A000"),
        ("REVOKE USAGE ON SCHEMA public FROM desk", "0A000"),
        ("GRANT USAGE ON SCHEMA public TO desk; REVOKE CREATE ON SCHEMA public FROM PUBLIC", ""),
        ("ALTER ROLE desk SET tidemark.sites = 'Z'", "22023"),
        ("ALTER ROLE desk SET statement_timeout = 'soon'", "22023"),
        ("DROP ROLE IF EXISTS auditor", ""),
    ] {
        assert_eq!(ask(&mut chief, sql), code, "{sql}");
    }
}

#[test]
fn a_till_may_call_one_function_and_nothing_else_also_after_a_restore() {
    let grants = "
        CREATE SEQUENCE tickets;
        CREATE FUNCTION wipe() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM notes';
        CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM notes';
        CREATE FUNCTION who() RETURNS text SECURITY DEFINER SET search_path = public LANGUAGE sql
            AS 'SELECT current_user || ''/'' || session_user';
        CREATE VIEW ids AS SELECT id FROM notes WHERE owner = 'A';
        ALTER FUNCTION save(integer) SECURITY DEFINER;
        CREATE ROLE tills; CREATE USER till PASSWORD 'till-secret' IN ROLE tills CONNECTION LIMIT 9;
        ALTER ROLE till SET statement_timeout = '20s';
        GRANT EXECUTE ON FUNCTION save, who TO tills; GRANT SELECT ON ids TO tills;";
    let check = |cluster: &Cluster, node: &str, id: u32| {
        let mut till = log_in(cluster, node, "till");
        assert_eq!(ask(&mut till, &format!("SELECT save({id})")), id.to_string());
        assert_eq!(ask(&mut till, "SELECT max(id) FROM ids"), id.to_string());
        assert_eq!(ask(&mut till, "SELECT who() || ' ' || current_user"), "tidemark/till till");
        assert_eq!(ask(&mut till, "SET statement_timeout = 0; SHOW statement_timeout"), "20s");
        let privileges = "SELECT concat(has_table_privilege('notes', 'SELECT'), has_table_privilege('ids', 'SELECT'), \
            has_function_privilege('save(integer)', 'EXECUTE'), has_function_privilege('wipe()', 'EXECUTE'))";
        assert_eq!(ask(&mut till, privileges), "fttf");
        for sql in [
            "SELECT * FROM notes WHERE false",
            "EXPLAIN SELECT * FROM notes",
            "SELECT save(99), (SELECT count(*) FROM notes)",
            "SELECT save(99); SELECT 1 FROM ids, notes",
            "SELECT save(peek()::integer + 99)",
            "WITH gone AS (DELETE FROM notes) SELECT 1",
            "INSERT INTO notes VALUES ('A', 99, '')",
            "UPDATE notes SET body = ''",
            "SELECT wipe()",
            "DO $$ BEGIN PERFORM save(99); DELETE FROM notes; END $$",
            "SELECT * FROM tidemark.changes('notes', 'A', 0, 10)",
            "SELECT * FROM tidemark.schema_dump",
            "SELECT setval('tickets', 5)",
            "DECLARE rows CURSOR WITH HOLD FOR SELECT * FROM notes; FETCH ALL FROM rows",
            "GRANT SELECT ON notes TO till",
            "ALTER ROLE till RESET statement_timeout",
        ] {
            for begin in ["ROLLBACK", "BEGIN"] {
                ask(&mut till, begin);
                assert_eq!(ask(&mut till, sql), "42501", "at {node}, after {begin}: {sql}");
            }
            ask(&mut till, "ROLLBACK");
        }
        assert_eq!(copy(&mut till, 99), "42501");
        assert_eq!(ask(&mut log_in(cluster, node, "auditor"), "SELECT save(99)"), "42501");
        assert_eq!(ask(&mut till, "SELECT count(*) FROM ids"), id.to_string());
    };
    let cluster = Cluster::start(THREE_SITES, &format!("{NOTES}{SCHEMA}{grants}"));
    ["A-1", "A-2", "A-3"].into_iter().zip(1..).for_each(|(node, id)| check(&cluster, node, id));
    cluster.run("backup saved");
    let restored = Cluster::start(THREE_SITES, "");
    restored.run(&format!("restore {}", cluster.path("saved").display()));
    check(&restored, "A-1", 4);
}

#[test]
fn each_privilege_allows_what_it_does_in_postgresql() {
    let cluster = start(ONE_NODE);
    let mut chief = log_in(&cluster, "A", "chief");
    assert_eq!(ask(&mut chief, "CREATE USER clerk PASSWORD 'clerk-secret'; SELECT save(1)"), "1");
    let mut clerk = log_in(&cluster, "A", "clerk");
    let insert = "INSERT INTO notes VALUES ('A', 2, '')";
    for (sql, needed) in [
        ("SELECT 1 FROM notes", "SELECT"),
        ("SELECT 1 FROM tidemark.changes('notes', 'A', 0, 1)", "SELECT"),
        ("SELECT 1 FROM notes FOR UPDATE", "SELECT,UPDATE"),
        (insert, "INSERT"),
        ("SELECT save(3)", "INSERT"),
        (&format!("{insert} ON CONFLICT DO NOTHING RETURNING *"), "INSERT,SELECT"),
        (&format!("{insert} ON CONFLICT (owner, id) DO UPDATE SET body = 'x'"), "INSERT,SELECT,UPDATE"),
        ("UPDATE notes SET body = 'y'", "UPDATE"),
        ("UPDATE notes SET body = id::text", "SELECT,UPDATE"),
        ("UPDATE notes SET body = row_to_json(notes)::text", "SELECT,UPDATE"),
        ("UPDATE notes SET body = 'z' FROM generate_series(1, 1) n WHERE id = n", "SELECT,UPDATE"),
        ("DELETE FROM notes WHERE id = 2", "SELECT,DELETE"),
        ("DELETE FROM notes", "DELETE"),
    ] {
        for lacking in needed.split(',') {
            assert_eq!(
                ask(&mut chief, &format!("GRANT ALL ON notes TO clerk; REVOKE {lacking} ON notes FROM clerk")),
                ""
            );
            assert_eq!(ask(&mut clerk, sql), "42501", "without {lacking}: {sql}");
        }
        assert_eq!(ask(&mut chief, &format!("REVOKE ALL ON notes FROM clerk; GRANT {needed} ON notes TO clerk")), "");
        assert!(clerk.simple_query(sql).is_ok(), "with {needed}: {sql}");
    }
    // A grant follows its table, and a later table of the same name does not inherit it.
    let rename = "GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; ALTER TABLE notes RENAME TO old; CREATE TABLE notes (n integer)";
    assert_eq!(ask(&mut chief, rename), "");
    assert_eq!(ask(&mut clerk, "INSERT INTO old VALUES ('A', 7, '') RETURNING id"), "7");
    assert_eq!(ask(&mut clerk, "SELECT * FROM notes"), "42501");
    // COMMIT runs the block again, under the privileges of that moment.
    assert_eq!(ask(&mut clerk, "BEGIN; INSERT INTO old VALUES ('A', 8, '') RETURNING id"), "8");
    assert_eq!(ask(&mut chief, "REVOKE INSERT ON old FROM PUBLIC; REVOKE ALL ON FUNCTION save FROM PUBLIC"), "");
    assert_ne!(ask(&mut clerk, "COMMIT"), "");
    assert_eq!(ask(&mut clerk, "SELECT id FROM old"), "7");
    assert_eq!(ask(&mut clerk, "SELECT save(0)"), "42501");
}

#[test]
fn a_role_cannot_pass_its_limits_and_its_statements_end_with_it() {
    let cluster = start(THREE_SITES);
    let forever = "DO $$ BEGIN LOOP END LOOP; END $$";
    let mut early = log_in(&cluster, "B", "desk");
    let limits = "ALTER ROLE desk SET tidemark.sites = 'A, C'; ALTER ROLE desk CONNECTION LIMIT 1; \
        ALTER ROLE desk SET statement_timeout = 300";
    cluster.try_sql("A", limits).unwrap();
    let attempt = |node| try_log_in(&cluster, node, "desk", "desk-secret").map_err(code);
    eventually(|| attempt("B").err(), |error| error.as_deref() == Some("28000"));
    assert_eq!(ask(&mut early, "SELECT count(*) FROM notes"), "42501");
    let mut desk = attempt("C").unwrap();
    assert_eq!(attempt("C").err().as_deref(), Some("53300"));
    assert_eq!(ask(&mut desk, &format!("SET statement_timeout = '1h'; {forever}")), "57014");
    drop(desk);
    eventually(|| attempt("C").map(drop), Result::is_ok).unwrap();

    let mut auditor = log_in(&cluster, "C", "auditor");
    assert_eq!(ask(&mut auditor, "SET statement_timeout = '1h'"), "");
    let running = std::thread::spawn(move || assert_refused_or_closed(&mut auditor, forever, &["57014", "42501"]));
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.try_sql("A", "DROP ROLE auditor").unwrap();
    eventually(|| running.is_finished(), |is_finished| *is_finished);
    running.join().unwrap();
    // A node that had died would have closed the connection too.
    assert_eq!(cluster.try_sql("C", "SELECT 1").unwrap(), "1");
}

#[test]
fn request_ids_are_each_roles_own() {
    let cluster = start(ONE_NODE);
    let save = |user, id| {
        ask(&mut log_in(&cluster, "A", user), &format!("SET tidemark.request_id = 'same'; SELECT save({id})"))
    };
    assert_eq!([save("desk", 1), save("chief", 2), save("auditor", 0), save("desk", 1)], ["1", "2", "0", "1"]);
    assert_eq!(save("desk", 3), "55T06");
    assert_eq!(cluster.try_sql("A", "SET tidemark.request_id = 'same'; SELECT save(4)").unwrap(), "4");
    cluster.try_sql("A", "DROP ROLE desk; CREATE USER desk PASSWORD 'desk-secret' IN ROLE tidemark_writer").unwrap();
    assert_eq!(save("desk", 5), "5");
}

#[test]
fn strangers_learn_no_names_and_disks_hold_no_passwords() {
    let cluster = start("[sites]\nA = 3\n");
    let hashed = postgres_protocol::password::scram_sha_256(b"auditor-new");
    let changes = format!(
        "ALTER ROLE auditor PASSWORD '{hashed}'; ALTER ROLE chief NOLOGIN; CREATE USER bare; \
         ALTER ROLE desk PASSWORD 'desk-new-\u{2168}'"
    );
    cluster.try_sql("A", &changes).unwrap();
    for (user, password) in [("auditor", "auditor-new"), ("desk", "desk-new-\u{2168}")] {
        eventually(|| try_log_in(&cluster, "A-2", user, password).map(drop), Result::is_ok).unwrap();
    }
    for user in ["auditor", "chief", "bare", "nobody", "tidemark", "tidemark_admin"] {
        let error = try_log_in(&cluster, "A-2", user, &format!("{user}-secret")).err().unwrap();
        let error = error.as_db_error().unwrap();
        let expected = format!("password authentication failed for user \"{user}\"");
        assert_eq!((error.code().code(), error.message(), error.hint()), ("28P01", &*expected, None));
    }
    let [real, decoy, other_decoy] = ["desk", "nobody", "somebody"].map(|user| {
        let salt = salt(&cluster, "A-2", user);
        eventually(|| self::salt(&cluster, "A-3", user), |other| *other == salt)
    });
    assert!(real.len() == decoy.len() && decoy != other_decoy, "{real} {decoy} {other_decoy}");

    cluster.run("down");
    let holds = |text| {
        let mut grep = std::process::Command::new("grep");
        grep.args(["-rqF", text, "--exclude=*.sql"]).arg(cluster.path("data")).status().unwrap().success()
    };
    assert!(holds("auditor") && !holds("auditor-secret") && !holds("desk-new"));
}

fn start(cluster_file: &str) -> Cluster {
    Cluster::start(cluster_file, &format!("{NOTES}{SCHEMA}"))
}

fn log_in(cluster: &Cluster, target: &str, user: &str) -> Client {
    eventually(|| try_log_in(cluster, target, user, &format!("{user}-secret")).map(drop), Result::is_ok).unwrap();
    try_log_in(cluster, target, user, &format!("{user}-secret")).unwrap()
}

fn try_log_in(cluster: &Cluster, target: &str, user: &str, password: &str) -> Result<Client, postgres::Error> {
    cluster.dsn(target).parse::<Config>()?.user(user).password(password).connect(NoTls)
}

/// The first column's values with spaces between, or the SQLSTATE.
fn ask(client: &mut Client, sql: &str) -> String {
    let first = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
        _ => None,
    };
    client.simple_query(sql).map_or_else(code, |all| all.iter().filter_map(first).collect::<Vec<_>>().join(" "))
}

/// For a dropped role, whose connection may be closed before its client has read why.
fn assert_refused_or_closed(client: &mut Client, sql: &str, codes: &[&str]) {
    let error = client.simple_query(sql).expect_err("the role has been dropped");
    let is_closed = error.is_closed() || std::error::Error::source(&error).is_some_and(|it| it.is::<std::io::Error>());
    assert!(error.code().map_or(is_closed, |code| codes.contains(&code.code())), "{error:?}");
    if error.code().is_some_and(|code| code.code() == "57014") {
        assert_refused_or_closed(client, "SELECT 1", &["42501"]);
    }
}

fn copy(client: &mut Client, id: u32) -> String {
    let mut writer = client.copy_in("COPY notes FROM STDIN").unwrap();
    writeln!(writer, "A\t{id}\tcopied").unwrap();
    writer.finish().map_or_else(code, |rows| rows.to_string())
}

fn code(error: postgres::Error) -> String {
    error.code().expect("the node answered").code().to_owned()
}

/// The salt and the count that a node offers to someone who claims to be `user`.
fn salt(cluster: &Cluster, node: &str, user: &str) -> String {
    let mut stream = TcpStream::connect(format!("127.0.0.1:{}", cluster.node(node)["port"])).unwrap();
    let mut messages = BytesMut::new();
    frontend::startup_message([("user", user)], &mut messages).unwrap();
    frontend::sasl_initial_response("SCRAM-SHA-256", b"n,,n=,r=nonce", &mut messages).unwrap();
    frontend::terminate(&mut messages);
    stream.write_all(&messages).unwrap();
    let mut replies = Vec::new();
    stream.read_to_end(&mut replies).unwrap();
    String::from_utf8_lossy(&replies).split_once(",s=").map(|(_, salt)| salt.to_owned()).unwrap_or_default()
}
