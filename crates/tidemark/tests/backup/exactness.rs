//! What a restored cluster must answer as the old one did, and what `backup` and `restore` do when they cannot bring that about.

use std::fs;
use std::path::Path;

use tidemark_sql::DUMP_EDITION;

use crate::round_trip::{ONE_SITE, TWO_SITES, connect, fixture, restored, settled};
use crate::support::{Cluster, eventually};
use crate::write_once;

const THREE_SITES: &str = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n";

/// The rows, or the SQLSTATE.
fn ask(cluster: &Cluster, site: &str, sql: &str) -> String {
    settled(&mut connect(cluster, site), sql).unwrap_or_else(|code| code)
}

/// Changes one file of a backup, and makes the checksums fit.
pub fn edit(backup: &Path, file: &str, from: &str, to: &str) {
    let text = fs::read_to_string(backup.join(file)).unwrap();
    assert!(text.contains(from), "{text}");
    fs::write(backup.join(file), text.replace(from, to)).unwrap();
    let mut sum = std::process::Command::new("sh");
    assert!(
        sum.args(["-c", "sha256sum manifest.json table-* > SHA256SUMS"])
            .current_dir(backup)
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn no_version_goes_back_in_a_restore() {
    let mut old = Cluster::start(ONE_SITE, "CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id))");
    write_once(&old, "A", "INSERT INTO t VALUES ('A', 1, 0)");
    // The second time, the old cluster is itself a restored one.
    for round in 0..2 {
        write_once(&old, "A", &format!("INSERT INTO t VALUES ('A', 2, {round}) ON CONFLICT DO NOTHING"));
        (1..4).for_each(|n| write_once(&old, "A", &format!("UPDATE t SET n = {round} + {n}")));
        let deleted: i64 = ask(&old, "A", "SELECT _version FROM t WHERE id = 2").parse().unwrap();
        write_once(&old, "A", "DELETE FROM t WHERE id = 2");
        let new = restored(&old, ONE_SITE);
        // A client may hold a version from after the backup.
        write_once(&old, "A", "UPDATE t SET n = -1");
        let latest: i64 = ask(&old, "A", "SELECT _version FROM t").parse().unwrap();

        let version: i64 = ask(&new, "A", "SELECT _version FROM t").parse().unwrap();
        assert!(version > latest, "{version} after {latest}");
        let set = |version: i64| {
            format!("UPDATE t SET n = {version} % 7 WHERE port = 'A' AND id = 1 AND _version = {version}")
        };
        [1, latest, version].into_iter().for_each(|version| write_once(&new, "A", &set(version)));
        assert_eq!(ask(&new, "A", "SELECT _version, n FROM t"), format!("{}|{}", version + 1, version % 7));
        write_once(&new, "A", "INSERT INTO t VALUES ('A', 2, 0)");
        assert_eq!(ask(&new, "A", &format!("SELECT _version > {deleted} FROM t WHERE id = 2")), "t");
        old = new;
    }
}

#[test]
fn each_site_keeps_to_its_own_steps_of_a_sequence_and_can_set_it_back() {
    let old = Cluster::start(TWO_SITES, "");
    write_once(&old, "A", "CREATE SEQUENCE up START 2 INCREMENT 10; CREATE SEQUENCE down START -5 INCREMENT -10");
    write_once(&old, "B", "SELECT nextval('up'), nextval('down')");
    write_once(&old, "A", "SELECT setval('up', 105), nextval('down')");
    let new = restored(&old, TWO_SITES);
    for (site, up) in [("A", "5"), ("B", "2")] {
        let shown = "SELECT * FROM up, down";
        assert_eq!(ask(&new, site, shown), ask(&old, site, shown));
        assert_eq!(ask(&new, site, "SELECT nextval('up') % 10, nextval('down') % 10"), format!("{up}|-5"));
    }
    write_once(&new, "A", "SELECT setval('up', 12, false)");
    assert_eq!(ask(&new, "A", "SELECT last_value, is_called FROM up"), "12|f");
    assert_eq!(ask(&new, "A", "SELECT nextval('up') < 105"), "t");
}

#[test]
fn a_restored_sequence_cannot_be_set_back_under_the_ids_that_rest_on_it() {
    let schema = "CREATE TABLE tags (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port');
        INSERT INTO tags (port) SELECT 'A' FROM generate_series(1, 5)";
    let new = restored(&Cluster::start(TWO_SITES, schema), TWO_SITES);
    assert_eq!(ask(&new, "A", "SELECT setval('tags_id_seq', 1)"), "0A000");
    assert_eq!(ask(&new, "A", "ALTER SEQUENCE tags_id_seq RESTART WITH 2"), "0A000");
    assert_eq!(ask(&new, "A", "INSERT INTO tags (port) VALUES ('LANE') RETURNING id > 5"), "t");
}

#[test]
fn the_comments_on_all_that_is_still_there_come_back() {
    let schema = "COMMENT ON SCHEMA public IS 'schema';
        CREATE TABLE t (id int PRIMARY KEY, a int CONSTRAINT on_a CHECK (a > 0), b int CONSTRAINT on_b REFERENCES t);
        ALTER TABLE t ADD CONSTRAINT twin CHECK (id > 0); CREATE INDEX twin ON t (id);
        COMMENT ON INDEX t_pkey IS 'key'; COMMENT ON INDEX twin IS 'index'; COMMENT ON CONSTRAINT twin ON t IS 'check';
        COMMENT ON CONSTRAINT on_a ON t IS 'gone'; COMMENT ON CONSTRAINT on_b ON t IS 'gone';
        ALTER TABLE t DROP a, DROP CONSTRAINT on_b; ALTER INDEX twin RENAME TO other";
    let old = Cluster::start(ONE_SITE, schema);
    let comments = "SELECT string_agg(text, '; ' ORDER BY text) FROM tidemark.schema_dump WHERE kind = 'comment'";
    let expected = "COMMENT ON CONSTRAINT twin ON t IS 'check'; COMMENT ON INDEX other IS 'index'; \
                    COMMENT ON INDEX t_pkey IS 'key'; COMMENT ON SCHEMA public IS 'schema'";
    assert_eq!(ask(&restored(&old, ONE_SITE), "A", comments), expected);

    edit(&old.path("saved"), "manifest.json", &format!("\"format\": {}", 1 + DUMP_EDITION), "\"format\": 1");
    edit(&old.path("saved"), "manifest.json", "ON CONSTRAINT twin", "ON CONSTRAINT on_a");
    Cluster::start(ONE_SITE, "").run(&format!("restore {}", old.path("saved").display()));
}

/// `tests/backups/README.md` has the statements that made it.
#[test]
fn a_backup_that_its_own_release_could_not_restore_comes_back() {
    let new = Cluster::start("[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[retired]\nC = 'A'\n", "");
    let restore = new.command(&format!("restore {}", fixture(&new, "a4fe59d"))).output().unwrap();
    let said = String::from_utf8_lossy(&restore.stderr);
    let doubt = "by hand:\nidentity public.twice.id: it now draws from public.twice_id_seq, and may have drawn from public.a_spare\n";
    assert!(!restore.status.success() && said.contains("all is restored") && said.ends_with(doubt), "{said}");
    for (query, expected) in [
        ("SELECT count(*) FROM wide, twice, dropped, rates, s.long", "1"),
        ("SELECT count_them(), id FROM ids", "1|1"),
        ("SELECT nextval('even') % 2, nextval('even') > 2", "0|t"),
        ("SELECT setval('even', 2, false), nextval('even')", "2|2"),
        ("INSERT INTO wide DEFAULT VALUES RETURNING id > 1", "t"),
        ("INSERT INTO twice DEFAULT VALUES RETURNING id BETWEEN 2 AND 999", "t"),
        ("SELECT nextval('a_spare') >= 1000, nextval('z') > 0", "t|t"),
        (
            "SELECT text LIKE '%AS bigint%' FROM tidemark.schema_dump WHERE kind = 'sequence' AND name LIKE '%wide%'",
            "t",
        ),
        ("SELECT text LIKE '%''A,C''' FROM tidemark.schema_dump WHERE kind = 'role'", "t"),
    ] {
        assert_eq!(ask(&new, "A", query), expected, "{query}");
    }
}

#[test]
fn a_restore_goes_on_past_whatever_is_rejected_and_names_it() {
    let schema = "CREATE TABLE a (port text, id int, code int, PRIMARY KEY (port, id), UNIQUE (port, code));
        CREATE TABLE b (port text PRIMARY KEY, id int, FOREIGN KEY (port, id) REFERENCES a) WITH (tidemark.owner_column = port);
        CREATE TABLE c (port text PRIMARY KEY, gone uuid) WITH (tidemark.owner_column = port); CREATE SEQUENCE s CACHE 77; CREATE VIEW v AS SELECT id FROM a;
        INSERT INTO a SELECT 'A', n, 100 + n FROM generate_series(1, 9) n; INSERT INTO b VALUES ('A', 5);
        CREATE ROLE desk; GRANT SELECT ON a TO desk";
    let (old, new) = (Cluster::start(ONE_SITE, schema), Cluster::start(ONE_SITE, ""));
    old.run("backup saved");
    let saved = old.path("saved");
    edit(&saved, "manifest.json", "gone uuid", "gone uuid REFERENCES nothing, gone int");
    edit(&saved, "manifest.json", "CACHE 77", "CACHE 0");
    edit(&saved, "table-1.txt", "A\t5\t", "A\tfive\t");
    edit(&saved, "table-1.txt", "\t109", "\t108");
    let restore = new.command(&format!("restore {}", saved.display())).output().unwrap();
    let said = String::from_utf8_lossy(&restore.stderr);
    assert!(!restore.status.success());
    for missing in ["table c,", "sequence public.s:", "rows of a in table-1.txt: 1 were", "index a_port_code_key:"] {
        assert!(said.contains(missing), "{said}");
    }
    assert_eq!(ask(&new, "A", "SELECT count(*) FROM v, b"), "8");
    assert_eq!(ask(&new, "A", "SELECT has_table_privilege('desk', 'a', 'SELECT')"), "t");
    assert_eq!(ask(&new, "A", "SELECT convalidated FROM pg_constraint WHERE contype = 'f'"), "f");
}

#[test]
fn no_role_is_restored_with_a_right_that_it_did_not_have() {
    let schema =
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE EXECUTE ON FUNCTION f() FROM PUBLIC;
        CREATE ROLE desk IN ROLE tidemark_reader; CREATE TABLE t (id int)";
    let (old, new) = (Cluster::start(ONE_SITE, schema), Cluster::start(ONE_SITE, ""));
    old.run("backup saved");
    edit(&old.path("saved"), "manifest.json", "FROM PUBLIC", "FROM nobody");
    new.check_fails(&format!("restore {}", old.path("saved").display()), "all roles");
    assert_eq!(ask(&new, "A", "SELECT count(*) FROM pg_roles WHERE rolname = 'desk'"), "0");
}

#[test]
fn a_backup_with_a_row_that_cannot_be_restored_is_kept_but_not_called_saved() {
    let old =
        Cluster::start(ONE_SITE, "CREATE TABLE t (port text, id int, a text, b text, d text, PRIMARY KEY (port, id))");
    write_once(&old, "A", "INSERT INTO t VALUES ('A', 1), ('A', 3)");
    old.run("backup small");
    // Only restores can have made a row this wide.
    let wide = vec!["x".repeat(25_100_000); 3].join("\t");
    edit(&old.path("small"), "table-1.txt", "A\t3\t", &format!("A\t2\t{wide}\nA\t3\t"));
    let restored = Cluster::start(ONE_SITE, "");
    restored.run(&format!("restore {}", old.path("small").display()));
    // The operator's word that the row has been shortened is false.
    write_once(&restored, "A", "ALTER TABLE t SET (tidemark.has_wide_rows = off)");
    write_once(&restored, "A", "ALTER TABLE t ADD c text DEFAULT repeat('z', 500000)");
    restored.check_fails("backup saved", "line 2 of table-1.txt");
    restored.check_fails("restore saved --check", "line 2 of table-1.txt");
    let new = Cluster::start(ONE_SITE, "");
    new.check_fails(&format!("restore {}", restored.path("saved").display()), "rows of t");
    assert_eq!(ask(&new, "A", "SELECT id, length(c) FROM t"), "1|500000\n3|500000");
}

#[test]
fn a_backup_that_fails_spares_one_that_has_taken_the_place_of_its_folder() {
    let cluster = Cluster::start(
        TWO_SITES,
        "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('A')",
    );
    cluster.run("backup good");
    cluster.run("fault pause B-1");
    let mut failing = cluster.command("backup nightly").spawn().unwrap();
    eventually(|| fs::read_dir(cluster.path("nightly")).map_or(0, Iterator::count), |&count| count == 1);
    fs::rename(cluster.path("nightly"), cluster.path("aside")).unwrap();
    fs::rename(cluster.path("good"), cluster.path("nightly")).unwrap();
    cluster.run("fault kill B-1");
    assert!(!failing.wait().unwrap().success());
    cluster.run("restore nightly --check");
}

#[test]
fn sites_that_dump_the_same_text_from_other_catalogs_are_not_backed_up_together() {
    let cluster =
        Cluster::start(THREE_SITES, "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)");
    cluster.run("backup before");
    cluster.run("fault partition A,B C");
    // A change to a table would be refused in the cut.
    write_once(&cluster, "A", "CREATE ROLE passing; DROP ROLE passing");
    assert!(!cluster.command("backup during").output().unwrap().status.success());
    cluster.run("fault heal");
    eventually(|| cluster.command("backup after").output().unwrap(), |backup| backup.status.success());
}

#[test]
fn a_lost_site_gets_back_rows_whose_parents_come_later_and_a_backup_says_what_is_unaccepted() {
    let schema = "CREATE TABLE staff (port text, id int, boss int, note text, PRIMARY KEY (port, id), FOREIGN KEY (port, boss) REFERENCES staff);
        CREATE TABLE tags (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port')";
    let cluster = Cluster::start(THREE_SITES, schema);
    // A long row is a batch of its own.
    write_once(&cluster, "B", "INSERT INTO staff VALUES ('B', 1, 2, repeat('x', 1100000)), ('B', 2, NULL, '')");
    write_once(&cluster, "B", "INSERT INTO tags DEFAULT VALUES");
    cluster.run("backup saved");
    write_once(&cluster, "A", "CREATE TABLE later (port text PRIMARY KEY) WITH (tidemark.owner_column = port)");
    cluster.run("fault kill B");
    cluster.run("retire B --heir A --yes --lost --backup saved");
    assert_eq!(ask(&cluster, "A", "SELECT count(*) FROM staff, tags"), "2");
    assert_eq!(ask(&cluster, "A", "INSERT INTO tags VALUES (7, 'A')"), "0A000");
    let said = cluster.run("backup second");
    assert!(said.contains("rows of B that may be INCOMPLETE"), "{said}");
}

#[test]
fn an_older_backups_foreign_keys_protect_the_parents_that_other_owners_refer_to() {
    let copies = ["by_port", "by_id"].map(|table| format!("[copies.{table}]\nA = ['B']\n")).concat();
    let schema = "CREATE TABLE by_port (port text, id int, PRIMARY KEY (port, id)); INSERT INTO by_port VALUES ('A', 1);
        CREATE TABLE by_id (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = 'port');
        INSERT INTO by_id DEFAULT VALUES;
        CREATE TABLE child (port text PRIMARY KEY, p text, id int REFERENCES by_id, FOREIGN KEY (p, id) REFERENCES by_port) WITH (tidemark.owner_column = port)";
    let old = Cluster::start(&format!("{TWO_SITES}{copies}"), schema);
    write_once(&old, "B", "INSERT INTO child VALUES ('B', 'A', 1)");
    old.run("backup saved");
    edit(&old.path("saved"), "manifest.json", &format!("\"format\": {}", 1 + DUMP_EDITION), "\"format\": 1");
    edit(&old.path("saved"), "manifest.json", "crossings", "unheard of");
    let new = Cluster::start(TWO_SITES, "");
    new.run(&format!("restore {}", old.path("saved").display()));
    for table in ["by_port", "by_id"] {
        assert_eq!(ask(&new, "A", &format!("DELETE FROM {table}")), "55T03");
    }
}

#[test]
fn a_cluster_refuses_the_backup_of_a_program_that_knows_less_than_it_holds() {
    let cluster =
        Cluster::start(ONE_SITE, "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)");
    let dump_after = |greeting: &str| {
        let position = cluster.try_sql("A", "SELECT FROM t; SHOW tidemark.position")?;
        let tables = "SELECT name FROM tidemark.schema_dump WHERE kind = 'table'";
        cluster.try_sql("A", &format!("{greeting}; SET tidemark.at = '{position}'; BEGIN READ ONLY; {tables}"))
    };
    let knowing = |edition| format!("SET tidemark.known_dump_edition = {edition}");
    for greeting in [String::new(), knowing(0)] {
        eventually(|| dump_after(&greeting).unwrap_err(), |it| it.starts_with("55000") && it.contains("later release"));
    }
    for edition in [1, DUMP_EDITION, DUMP_EDITION + 1] {
        let _ = eventually(|| dump_after(&knowing(edition)), |it| it.as_deref() == Ok("t"));
    }
    cluster.try_sql("A", "CREATE TYPE stage AS ENUM ('held')").unwrap();
    eventually(
        || dump_after(&knowing(DUMP_EDITION - 1)).unwrap_err(),
        |it| it.starts_with("55000") && it.contains("later release"),
    );
    let _ = eventually(|| dump_after(&knowing(DUMP_EDITION)), |it| it.as_deref() == Ok("t"));
}
