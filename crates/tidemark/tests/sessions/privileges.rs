//! What a role with few privileges can learn from its errors, reach through functions, and keep from others.

use super::*;

#[test]
fn a_broken_constraint_shows_no_values_to_a_role_that_may_not_read_them() {
    let (cluster, mut wire, _) = start();
    let schema =
        "CREATE TABLE pay (id integer PRIMARY KEY, grade integer NOT NULL, amount integer, UNIQUE (grade, amount));
        CREATE TABLE slips (pay integer REFERENCES pay);
        INSERT INTO pay VALUES (1, 1, 900), (2, 2, 900); INSERT INTO slips VALUES (1);
        CREATE ROLE clerks; GRANT UPDATE, DELETE ON pay TO clerks";
    cluster.try_sql("A", schema).unwrap();
    let mut clerk = log_in_as(&cluster, "A", "clerk", "clerks");
    for may_read in [false, true] {
        for (write, code) in
            [("UPDATE pay SET grade = NULL", 23502), ("UPDATE pay SET grade = 1", 23505), ("DELETE FROM pay", 23503)]
        {
            clerk.check(write, &format!("!{code}; idle"));
            assert_eq!(clerk.error.contains_key(&'D'), may_read, "{:?}", clerk.error);
        }
        wire.check("GRANT SELECT ON pay TO clerks", "GRANT; idle");
    }
}

#[test]
fn no_white_space_gets_a_change_of_the_schema_past_a_roles_rights() {
    let (cluster, _, _) = start();
    for (name, group) in [("auditor", "tidemark_reader"), ("desk", "tidemark_writer")] {
        let mut wire = log_in_as(&cluster, "A", name, group);
        for sql in ["CREATE UNIQUE INDEX ON stock (owner, free)", "DROP TABLE IF EXISTS none", "DROP ROLE IF EXISTS x"]
        {
            for space in ["\x0b", "\x0c", "/* */\x0b"] {
                wire.check(&format!("{space}{sql}"), "!42501; idle");
            }
        }
    }
}

#[test]
fn a_functions_search_path_holds_for_all_that_it_calls() {
    let (cluster, mut wire, _) = start();
    for (schema, first) in [("shop", 1), ("hr", 900)] {
        let make = format!(
            "CREATE SCHEMA {schema}; CREATE TABLE {schema}.notes (id integer PRIMARY KEY);
            INSERT INTO {schema}.notes VALUES ({first}); CREATE SEQUENCE {schema}.tickets START {first}"
        );
        cluster.try_sql("A", &make).unwrap();
    }
    let functions = "SET LOCAL search_path = shop;
        CREATE FUNCTION public.look(name text) RETURNS text LANGUAGE sql
            AS $$ SELECT concat_ws(' ', id, nextval(name) < 900, current_schema(), current_setting('search_path')) FROM notes $$;
        CREATE FUNCTION public.via() RETURNS text LANGUAGE sql AS $$ SELECT public.look('tickets') $$;
        CREATE FUNCTION public.guarded() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = shop
            AS $$ SELECT public.via() $$;
        CREATE ROLE tills; GRANT EXECUTE ON FUNCTION public.guarded TO tills";
    cluster.try_sql("A", functions).unwrap();
    let mut till = log_in_as(&cluster, "A", "till", "tills");
    assert_eq!(till.value("SET search_path = hr; SELECT public.guarded()"), "1 t shop shop");
    let all = "SET search_path = hr; SELECT concat_ws('/', public.via(), public.guarded(), public.via())";
    assert_eq!(wire.value(all), "900 f hr hr/1 t shop shop/900 f hr hr");
}

#[test]
fn cascades_deferred_checks_and_conflicts_show_no_values_either() {
    let (cluster, mut wire, _) = start();
    let schema = "CREATE TABLE teams (id integer PRIMARY KEY); INSERT INTO teams VALUES (1);
        CREATE TABLE staff (team integer CHECK (team < 9) REFERENCES teams ON UPDATE CASCADE, pay integer);
        CREATE TABLE tokens (token integer PRIMARY KEY); CREATE TABLE uses (token integer REFERENCES tokens DEFERRABLE);
        INSERT INTO staff VALUES (1, 4711); INSERT INTO tokens VALUES (4711); INSERT INTO uses VALUES (4711);
        CREATE TABLE logins (token integer PRIMARY KEY); CREATE VIEW login_count AS SELECT count(*) FROM logins;
        CREATE ROLE clerks; GRANT UPDATE ON teams, stock TO clerks; GRANT DELETE ON tokens TO clerks;
        GRANT SELECT ON login_count TO clerks";
    cluster.try_sql("A", schema).unwrap();
    let mut clerk = log_in_as(&cluster, "A", "clerk", "clerks");
    for may_read in [false, true] {
        let check = |clerk: &mut Wire, sql: &str, expected: &str| {
            clerk.check(sql, expected);
            assert_eq!(clerk.error.values().any(|text| text.contains("4711")), may_read, "{:?}", clerk.error);
        };
        check(&mut clerk, "UPDATE teams SET id = 10", "!23514; idle");
        clerk
            .check("BEGIN; SET CONSTRAINTS ALL DEFERRED; DELETE FROM tokens", "BEGIN; SET CONSTRAINTS; DELETE 1; open");
        check(&mut clerk, "COMMIT", "!23503; idle");
        clerk.value("BEGIN; UPDATE stock SET free = 1; SELECT * FROM login_count");
        wire.check(&format!("INSERT INTO logins VALUES (4711{})", u8::from(may_read)), "INSERT 0 1; idle");
        check(&mut clerk, "COMMIT", "!40001; idle");
        wire.check("GRANT SELECT ON staff, tokens, logins TO clerks", "GRANT; idle");
    }
}

#[test]
fn only_an_administrator_can_be_made_an_owner() {
    let (cluster, mut wire, _) = start();
    let schema = "CREATE FUNCTION f() RETURNS integer SECURITY DEFINER LANGUAGE sql AS 'SELECT 1';
        CREATE VIEW v AS SELECT free FROM stock; CREATE ROLE weak; CREATE ROLE chief SUPERUSER";
    cluster.try_sql("A", schema).unwrap();
    for (kind, name) in [("FUNCTION", "f()"), ("VIEW", "v"), ("TABLE", "v"), ("TABLE", "stock"), ("SCHEMA", "public")] {
        let done = format!("ALTER {kind}");
        for (owner, expected) in
            [("weak", "!0A000"), ("nobody", "!42704"), ("chief", &done), ("tidemark", &done), ("CURRENT_USER", &done)]
        {
            wire.check(&format!("ALTER {kind} {name} OWNER TO {owner}"), &format!("{expected}; idle"));
        }
    }
    wire.check("ALTER TABLE nowhere OWNER TO chief", "!42P01; idle");
}

#[test]
fn a_role_that_may_not_write_takes_no_advisory_lock() {
    let (cluster, mut wire, _) = start();
    wire.check("CREATE ROLE guests", "CREATE ROLE; idle");
    for (name, group) in [("auditor", "tidemark_reader"), ("guest", "guests")] {
        let mut reader = log_in_as(&cluster, "A", name, group);
        for function in ["advisory_lock", "try_advisory_lock_shared", "advisory_xact_lock"] {
            reader.check(&format!("SELECT pg_{function}(1)"), "!42501; idle");
        }
        // Connection pools send this whoever the user is.
        assert!(reader.query("SELECT pg_advisory_unlock_all()").replies().ends_with("SELECT 1; idle"));
    }
    assert_eq!(log_in_as(&cluster, "A", "desk", "tidemark_writer").value("SELECT pg_try_advisory_lock(1)"), "t");
}

#[test]
fn a_dropped_role_loses_its_connections_and_their_locks() {
    let (cluster, mut wire, _) = start();
    let mut desk = log_in_as(&cluster, "A", "desk", "tidemark_writer");
    assert_eq!(desk.value("SELECT pg_try_advisory_lock(1)"), "t");
    let mut prying = connect_as(&cluster, "A", "desk");
    cluster.try_sql("A", "DROP ROLE desk; CREATE TABLE later (price integer)").unwrap();
    prying.parse("", "SELECT * FROM later").message(b'S', &[]);
    assert!(prying.replies_until(b"E1").starts_with("!42501"));
    eventually(|| wire.value("SELECT pg_try_advisory_lock(1)"), |is_taken| is_taken == "t");
    assert!(desk.replies_until(b"E").starts_with("!42501"));
}

#[test]
fn terminals_that_compute_for_ever_leave_room_for_a_long_write() {
    let (cluster, mut wire, _) = start();
    let schema = format!(
        "CREATE FUNCTION book() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$ {TAKE} $$;
        CREATE ROLE tills; GRANT EXECUTE ON FUNCTION book TO tills"
    );
    cluster.try_sql("A", &schema).unwrap();
    let mut tills = [0, 1, 2, 3, 4].map(|number| log_in_as(&cluster, "A", &format!("till{number}"), "tills"));
    for till in &mut tills {
        till.check("SET statement_timeout = '1h'", "SET; idle");
        till.query("DO $$ BEGIN LOOP END LOOP; PERFORM book(); END $$").send();
    }
    // The first may be ahead of the tills.
    for _ in 0..5 {
        let long = "UPDATE stock SET free = (SELECT count(*) FROM generate_series(1, 2000000)) WHERE id = 2";
        eventually(|| wire.query(long).replies(), |replies| replies == "UPDATE 1; idle");
    }
}

#[test]
fn a_role_that_hoards_answers_leaves_memory_for_other_writers() {
    let (cluster, mut wire, _) = start();
    wire.check("CREATE ROLE tills; GRANT INSERT ON stock TO tills", "CREATE ROLE; GRANT; idle");
    for (name, group) in [("till", "tills"), ("desk", "tidemark_writer")] {
        let mut hoard = vec![log_in_as(&cluster, "A", name, group)];
        for bytes in [16_000_000, 1_000_000, 60_000] {
            let declare = format!("BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', {bytes})");
            while hoard.last_mut().unwrap().query(&declare).replies().ends_with("open") {
                hoard.push(connect_as(&cluster, "A", name));
            }
            hoard.last_mut().unwrap().check("ROLLBACK", "ROLLBACK; idle");
        }
        assert_eq!(wire.value(&format!("SELECT length('{}')", "x".repeat(200_000))), "200000");
    }
}

#[test]
fn a_search_path_has_the_roles_own_schema_and_makes_nothing_in_a_temporary_one() {
    let (cluster, mut wire, _) = start();
    let mut alice = log_in_as(&cluster, "A", "alice", "tidemark_admin");
    assert_eq!(alice.value("SELECT count(*) FROM stock"), "2");
    cluster.try_sql("A", "CREATE SCHEMA AUTHORIZATION alice; CREATE TABLE alice.stock (mine integer)").unwrap();
    assert_eq!(alice.value("SELECT count(*) FROM stock"), "0");
    alice.parse("", "DELETE FROM stock RETURNING mine").bind("", "", &[], false).execute("", 0);
    alice.check_sync("parsed; bound; DELETE 0; idle");
    assert_eq!(alice.value("SELECT current_schema()"), "alice");
    assert_eq!(alice.value("SET search_path = public, \"$user\"; SELECT count(*) FROM stock"), "2");

    wire.check("SET search_path = pg_temp, public", "SET; idle");
    wire.check("CREATE TABLE IF NOT EXISTS stock (id integer)", "!0A000; idle");
    assert_eq!(wire.value("SELECT count(*) FROM stock"), "2");
}

#[test]
fn a_definer_function_that_only_reads_makes_no_writer_of_its_grantees() {
    let (cluster, mut wire, _) = start();
    let define = |body: &str| {
        format!("CREATE OR REPLACE FUNCTION f() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $${body}$$")
    };
    let schema =
        format!("CREATE SEQUENCE s; CREATE ROLE tills; {}; GRANT EXECUTE ON FUNCTION f TO tills", define(FREE));
    cluster.try_sql("A", &schema).unwrap();
    let mut till = log_in_as(&cluster, "A", "till", "tills");
    assert_eq!(till.value("SELECT f()"), "10");
    assert!(till.query("SELECT nextval('s')").replies().contains("!42501"));
    wire.check(&define("SELECT nextval('s')"), "CREATE FUNCTION; idle");
    assert_eq!(till.value("SELECT f()"), "1");
    wire.check("REVOKE ALL ON TABLE s FROM tills", "!0A000; idle");
}

#[test]
fn the_grantees_of_a_definer_function_follow_a_view_that_it_reads() {
    let (cluster, mut wire, _) = start();
    let schema = "CREATE SEQUENCE s; CREATE ROLE tills; CREATE VIEW v AS SELECT 10::bigint AS n;
        CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('s')$$;
        CREATE FUNCTION f() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT n FROM v';
        GRANT EXECUTE ON FUNCTION f TO tills";
    cluster.try_sql("A", schema).unwrap();
    let mut till = log_in_as(&cluster, "A", "till", "tills");
    wire.check("CREATE OR REPLACE VIEW v AS SELECT draw() AS n", "CREATE VIEW; idle");
    assert_eq!(till.value("SELECT f()"), "1");
    wire.check("CREATE OR REPLACE VIEW v AS SELECT 10::bigint AS n", "CREATE VIEW; idle");
    assert!(till.query("SELECT nextval('s')").replies().contains("!42501"));
}

#[test]
fn no_function_empties_another_table_than_its_role_would_mean() {
    let (cluster, mut wire, _) = start();
    let mut alice = log_in_as(&cluster, "A", "alice", "tidemark_writer");
    let schema = "CREATE FUNCTION as_owner() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM stock WHERE id = 1';
        CREATE FUNCTION as_caller() RETURNS void SET search_path = \"$user\", public LANGUAGE sql AS 'DELETE FROM stock';
        CREATE SCHEMA alice; CREATE TABLE alice.stock (id integer)";
    cluster.try_sql("A", schema).unwrap();
    for function in ["as_owner", "as_caller"] {
        alice.check(&format!("DO 'BEGIN PERFORM {function}(); END'"), "!0A000; idle");
    }
    wire.check("ALTER FUNCTION as_owner SET search_path = public", "ALTER FUNCTION; idle");
    alice.check("DO 'BEGIN PERFORM as_owner(); END'", "DO; idle");
    assert_eq!(wire.value("SELECT count(*) FROM stock"), "1");
    wire.check("DO 'BEGIN PERFORM as_caller(); END'", "DO; idle");
}

#[test]
fn a_role_that_computes_for_ever_leaves_a_thread_for_the_long_reads_of_others() {
    let (cluster, _, _) = start();
    let mut honest = log_in_as(&cluster, "A", "honest", "tidemark_reader");
    drop(log_in_as(&cluster, "A", "hostile", "tidemark_reader"));
    let mut loops = Vec::from_iter((0..12).map(|_| connect_as(&cluster, "A", "hostile")));
    for wire in &mut loops {
        wire.query("SET statement_timeout = '100s'; DO 'BEGIN LOOP END LOOP; END'").send();
    }
    std::thread::sleep(std::time::Duration::from_millis(500));
    honest.check("SET statement_timeout = '20s'", "SET; idle");
    assert_eq!(honest.value("SELECT count(*) FROM generate_series(1, 1000000)"), "1000000");
}

#[test]
fn drawing_from_a_sequence_takes_a_grant_on_it_except_for_an_identity_column() {
    let (cluster, mut wire, _) = start();
    let schema = "CREATE SEQUENCE s; CREATE TABLE notes (id integer GENERATED ALWAYS AS IDENTITY, v bigint, n serial);
        CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('s') $$;
        CREATE ROLE clerks; GRANT INSERT ON notes TO clerks; CREATE ROLE drawers; GRANT USAGE, SELECT ON SEQUENCE s TO drawers";
    cluster.try_sql("A", schema).unwrap();
    let is_denied = |wire: &mut Wire, sql: &str| wire.query(sql).replies().contains("!42501");
    let mut clerk = log_in_as(&cluster, "A", "clerk", "clerks");
    let draws = [
        "SELECT nextval('s')",
        "SELECT nextval('s'::text)",
        "SELECT draw()",
        "INSERT INTO notes (v) VALUES (nextval('s'))",
        "INSERT INTO notes (v) VALUES (1)",
    ];
    draws.iter().for_each(|sql| assert!(is_denied(&mut clerk, sql), "{sql}"));
    clerk.check("INSERT INTO notes (v, n) VALUES (1, 1)", "INSERT 0 1; idle");

    let mut drawer = log_in_as(&cluster, "A", "drawer", "drawers");
    assert_eq!(drawer.value("SELECT nextval('s')"), "1");
    assert!(is_denied(&mut drawer, "SELECT nextval('notes_n_seq')") && is_denied(&mut drawer, "SELECT setval('s', 9)"));
    assert!(is_denied(&mut drawer, "INSERT INTO notes (v) VALUES (1)"));
    let has =
        "SELECT concat(has_sequence_privilege('clerk', 's', 'usage'), has_sequence_privilege('drawer', 's', 'usage'))";
    assert_eq!(wire.value(has), "ft");
    let dumped = "SELECT count(*) FROM tidemark.schema_dump WHERE text LIKE 'GRANT USAGE ON SEQUENCE %s TO drawers'";
    assert_eq!(wire.value(dumped), "1");

    wire.check("ALTER SEQUENCE s RESTART 100", "ALTER SEQUENCE; idle");
    assert_eq!(drawer.value("SELECT nextval('s')"), "100");
    wire.check("GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO clerks", "GRANT; idle");
    draws.iter().for_each(|sql| assert!(!is_denied(&mut clerk, sql), "{sql}"));
    wire.check("REVOKE USAGE ON SEQUENCE s, notes_n_seq FROM clerks", "REVOKE; idle");
    draws.iter().for_each(|sql| assert!(is_denied(&mut clerk, sql), "{sql}"));
    wire.check("GRANT USAGE ON SEQUENCE notes TO clerks", "!42809; idle");
    wire.check("GRANT ALL ON SEQUENCE s TO clerks", "!0A000; idle");
}

#[test]
fn only_an_administrator_can_be_given_a_schema() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE ROLE desk", "CREATE ROLE; idle");
    wire.check("CREATE SCHEMA own AUTHORIZATION desk", "!0A000; idle");
    wire.check("CREATE SCHEMA AUTHORIZATION nobody", "!42704; idle");
    wire.check("CREATE SCHEMA own AUTHORIZATION CURRENT_USER", "CREATE SCHEMA; idle");
}
