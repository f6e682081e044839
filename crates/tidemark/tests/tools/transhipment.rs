//! Does what `examples/transhipment` describes.

use std::process::Command;

use crate::support::wire::Wire;
use crate::support::{Cluster, eventually};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/transhipment/tranship.sql");
const FILE: &str = include_str!("../../../../examples/transhipment/cluster.toml");
const SCHEMA: &str = include_str!("../../../../examples/transhipment/schema.sql");

#[test]
fn a_transhipment_books_both_legs_or_neither_and_outlasts_a_lost_port() {
    let cluster = Cluster::start(FILE, SCHEMA);
    let mut wire = Wire::connect(&cluster.dsn("SGSIN"));
    for voyage in ["'SGSIN', 1, 5", "'NLRTM', 2, 2"] {
        let insert = format!("INSERT INTO voyages VALUES ({voyage}) ON CONFLICT DO NOTHING");
        eventually(|| wire.query(&insert).replies(), |replies| replies.starts_with("INSERT"));
    }
    wire.check("INSERT INTO voyages VALUES ('SGSIN', 3, 1), ('NLRTM', 3, 1)", "!42501; idle");
    let run = |site, shipment| {
        let values = format!("shipment={shipment} origin=SGSIN voyage=1 hub=NLRTM onward=2 VERBOSITY=sqlstate");
        let mut psql = Command::new("psql");
        psql.args(["-Xq", &cluster.dsn(site), "-f", SCRIPT]).args(values.split(' ').flat_map(|it| ["-v", it]));
        let output = psql.output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let tranship = |site, shipment, expected| eventually(|| run(site, shipment), |printed| printed.contains(expected));
    let await_free = |[first, second]: [&str; 2]| {
        cluster.await_rows("SGSIN", "SELECT free FROM voyages WHERE port = 'SGSIN'", first);
        cluster.await_rows("NLRTM", "SELECT free FROM voyages WHERE port = 'NLRTM'", second);
    };

    tranship("USLAX", "BOX1", "BOX1 is booked");
    tranship("USLAX", "BOX1", "BOX1 is booked");
    await_free(["4", "1"]);

    cluster.run("fault partition NLRTM rest");
    tranship("SGSIN", "BOX2", "55T01");
    cluster.await_rows("SGSIN", "SELECT shipment FROM pending WHERE port = 'SGSIN'", "BOX2");
    cluster.run("fault heal");
    tranship("NLRTM", "BOX2", "BOX2 is booked");

    tranship("SGSIN", "BOX3", "BOX3 is full");
    cluster.await_rows("SGSIN", "SELECT count(*) FROM pending WHERE port = 'SGSIN'", "0");
    await_free(["3", "0"]);
}
