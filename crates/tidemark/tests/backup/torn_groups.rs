//! Rows that may have part of a transaction reach no writer, by any number of backups and restores, until they are accepted.

use crate::support::{Cluster, eventually};
use crate::write_once;

const FILE: &str = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 10, C = 10 }, B = { C = 10 } }\n\
                    groups.G = ['A', 'B', 'C']\nsettings.order = ['B', 'C', 'A']";
const SCHEMA: &str = "CREATE TABLE slots (owner text, id int, free int, note text, PRIMARY KEY (owner, id));
    CREATE INDEX ON slots (free); CREATE TABLE sales (owner text, id int CHECK (id > 0), PRIMARY KEY (owner, id));
    CREATE TABLE holds (owner text, id int DEFAULT 1, PRIMARY KEY (owner, id), FOREIGN KEY (owner, id) REFERENCES slots)";
const SLOTS: &str = "SELECT free, note FROM slots WHERE owner = 'G' ORDER BY id";
const SALE: &str = "INSERT INTO sales SELECT 'A', id FROM slots WHERE owner = 'G' AND free = 90";
const NAMED: &str = "The rows of G may have part of a transaction";

/// B runs `transfer`, and only C hears of it. A gets row 1 with C's note, adds a row of its own, and is left alone.
fn torn_backup(schema: &str, transfer: &str) -> (Cluster, String) {
    let old = Cluster::start(FILE, schema);
    write_once(&old, "B", "INSERT INTO slots VALUES ('G', 1, 100), ('G', 2, 110); INSERT INTO holds VALUES ('G')");
    write_once(&old, "A", "INSERT INTO slots VALUES ('G', 3, 7); INSERT INTO sales VALUES ('A', 3)");
    old.await_rows("A", SLOTS, "100|\n110|\n7|");
    write_once(&old, "B", "UPDATE slots SET note = NULL WHERE owner = 'G'");
    old.await_rows("C", &format!("SET tidemark.max_lag = 0; {SLOTS}"), "100|\n110|\n7|");
    old.run("fault partition A B --no-detours");
    write_once(&old, "B", transfer);
    write_once(&old, "C", "UPDATE slots SET note = 'seen' WHERE owner = 'G' AND id = 1");
    let unwaited = "SET tidemark.use_unaccepted_rows = on; SET tidemark.without_sites = 'B,C'";
    old.await_rows("A", &format!("{unwaited}; SELECT note FROM slots WHERE owner = 'G' AND id = 1"), "seen");
    old.run("fault kill B,C");
    old.run("backup saved --without B --without C");
    old.run("down");
    let restore = format!("restore {}", old.path("saved").display());
    (old, restore)
}

fn check_is_closed(cluster: &Cluster, site: &str) {
    for sql in [
        &SALE.replace("'A'", &format!("'{site}'")),
        "INSERT INTO slots VALUES ('G', 9)",
        "DELETE FROM holds WHERE owner = 'G'",
    ] {
        let refusal = || cluster.try_sql(site, sql).expect_err(sql);
        eventually(refusal, |it| it.starts_with("55T02") && it.contains("may be incomplete"));
    }
}

#[test]
fn a_group_that_has_lost_two_members_keeps_every_surviving_write_and_waits_to_be_accepted() {
    let (old, restore) = torn_backup(SCHEMA, "UPDATE slots SET free = 60 + 30 * id WHERE owner = 'G' AND id < 3");
    old.check_fails("restore saved --check", NAMED);
    let new = Cluster::start(FILE, "");
    new.check_fails("restore --accept", "no restored rows");
    new.check_fails(&restore, NAMED);
    new.await_rows("A", SLOTS, "90|seen\n110|\n7|");
    ["A", "B", "C"].iter().for_each(|site| check_is_closed(&new, site));
    write_once(&new, "A", "INSERT INTO sales VALUES ('A', 4)");
    assert!(new.report("status").contains("rows of G may be INCOMPLETE"));

    new.check_fails("apply cluster.toml", "restore --accept");
    new.run("fault kill A,B,C");
    new.run("fault start A,B,C");
    check_is_closed(&new, "A");
    new.run("retire C --heir A --yes --accept --timeout 120");
    // One of two sites cannot begin a change alone, so B is lost only once the acceptance is under way.
    new.run("fault slow B 600");
    let mut acceptance = new.command("restore --accept").spawn().unwrap();
    eventually(|| new.node_status("A-1")["placement"]["change"].clone(), |it| it["stage"] == "announce");
    new.run("fault kill B");
    acceptance.kill().and_then(|()| acceptance.wait()).unwrap();
    new.run("retire B --heir A --yes --lost --accept --timeout 120");
    check_is_closed(&new, "A");

    new.run("backup again");
    let third = Cluster::start(FILE, "");
    let again = format!("restore {}", new.path("again").display());
    third.check_fails(&again, NAMED);
    check_is_closed(&third, "A");
    third.run(&format!("{again} --accept"));
    write_once(&third, "A", SALE);
    assert!(third.run("apply cluster.toml").contains("already goes by this file"));

    write_once(
        &new,
        "A",
        "SET tidemark.use_unaccepted_rows = on; UPDATE slots SET free = 120 WHERE owner = 'G' AND id = 2",
    );
    new.run("restore --accept");
    write_once(&new, "A", SALE);
    new.await_rows("A", SLOTS, "90|seen\n120|\n7|");
    new.await_rows("A", "SELECT id FROM sales WHERE owner = 'A' ORDER BY id", "1\n3\n4");
}

#[test]
fn a_torn_group_is_restored_although_it_breaks_a_unique_index() {
    let schema = format!("{SCHEMA}; CREATE UNIQUE INDEX one_each ON slots (owner, free)");
    let shift = "UPDATE slots SET free = 120 WHERE owner = 'G' AND id = 2; UPDATE slots SET free = 110 WHERE owner = 'G' AND id = 1";
    let (_old, restore) = torn_backup(&schema, shift);
    let new = Cluster::start(FILE, "");
    new.check_fails(&format!("{restore} --accept"), "must be made by hand:\nindex one_each");
    new.await_rows("A", SLOTS, "110|seen\n110|\n7|");
    check_is_closed(&new, "A");
    write_once(
        &new,
        "A",
        "SET tidemark.use_unaccepted_rows = on; UPDATE slots SET free = 120 WHERE owner = 'G' AND id = 2",
    );
    new.run("restore --accept");
    write_once(&new, "A", "CREATE UNIQUE INDEX one_each ON slots (owner, free)");
}
