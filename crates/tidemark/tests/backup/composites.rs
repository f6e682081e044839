//! A composite value that was accepted can be read, changed, backed up, restored and deleted, whatever its type becomes.

use crate::round_trip::{ONE_SITE, connect, restored, settled};
use crate::support::Cluster;

const SCHEMA: &str = "CREATE TYPE stage AS ENUM ('a', 'b'); CREATE TYPE spot AS (bay int, weight float8);
    CREATE TYPE stowage AS (ship text, spots spot[]); CREATE TYPE papers AS (manifest text, invoice text);
    CREATE TYPE log AS (stages stage[]);
    CREATE TABLE plans (id int PRIMARY KEY, seen int, plan stowage, papers papers, log log, stages stage[])";

fn ask(cluster: &Cluster, sql: &str) -> String {
    settled(&mut connect(cluster, "A"), sql).unwrap_or_else(|code| code)
}

fn outlasts_a_restore(old: &Cluster, query: &str, wanted: &str) {
    for cluster in [old, &restored(old, ONE_SITE)] {
        assert_eq!(ask(cluster, query), wanted);
        assert_eq!(ask(cluster, "UPDATE plans SET seen = 1 RETURNING seen"), "1");
        assert_eq!(ask(cluster, query), wanted);
        assert_eq!(ask(cluster, "DELETE FROM plans RETURNING id"), "1");
    }
}

#[test]
fn an_array_outlasts_many_added_attributes() {
    let old = Cluster::start(ONE_SITE, SCHEMA);
    let spots = "array_agg(ROW(i, 0.5)::spot)";
    let insert = format!("INSERT INTO plans (id, plan) SELECT 1, ROW('Ever \"Given\"', {spots})::stowage");
    assert_eq!(ask(&old, &format!("{insert} FROM generate_series(1, 100000) i")), "");
    let added = Vec::from_iter((0..1500).map(|number| format!("ADD ATTRIBUTE tier{number} int")));
    assert_eq!(ask(&old, &format!("ALTER TYPE spot {}", added.join(", "))), "");
    assert_eq!(ask(&old, "SELECT plan FROM plans"), "54000");
    outlasts_a_restore(&old, "SELECT (plan).ship, ((plan).spots[100000]).bay FROM plans", "Ever \"Given\"|100000");
}

#[test]
fn labels_outlast_a_rename_to_a_longer_one() {
    let old = Cluster::start(ONE_SITE, SCHEMA);
    let stages = "array_fill('a'::stage, ARRAY[400000])";
    assert_eq!(ask(&old, &format!("INSERT INTO plans (id, log, stages) VALUES (1, ROW({stages}), {stages})")), "");
    let long = "x".repeat(63);
    assert_eq!(ask(&old, &format!("ALTER TYPE stage RENAME VALUE 'a' TO '{long}'")), "");
    outlasts_a_restore(&old, "SELECT (log).stages[400000], stages[400000] FROM plans", &format!("{long}|{long}"));
}

#[test]
fn a_row_that_was_set_field_by_field_comes_back() {
    let old = Cluster::start(ONE_SITE, SCHEMA);
    let insert = |letter| {
        format!(
            "DO $$ DECLARE p papers; BEGIN p.manifest := repeat('{letter}', 18500000); p.invoice := p.manifest;
             INSERT INTO plans (id, papers) VALUES (1, p); END $$"
        )
    };
    // Its text would be twice as long, and more than a row may have.
    assert_eq!(ask(&old, &insert('"')), "54000");
    assert_eq!(ask(&old, &insert('x')), "");
    outlasts_a_restore(
        &old,
        "SELECT length((papers).manifest), length((papers).invoice) FROM plans",
        "18500000|18500000",
    );
}
