//! A unique index is made only if it holds at every site, whatever is written or crashes meanwhile.

mod support;

use support::wire::Wire;
use support::{Cluster, NOTES, THREE_SITES, eventually};

const CREATE: &str = "CREATE UNIQUE INDEX IF NOT EXISTS one_each ON notes (owner, body)";
const INDEXES: &str = "SET tidemark.max_lag = 0; SELECT DISTINCT index_name FROM tidemark.indexes";

/// A holds no copy of these.
fn start_with_rows_at_b(rows: u32) -> Cluster {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let insert = format!("INSERT INTO notes SELECT 'B', i, i FROM generate_series(1, {rows}) i ON CONFLICT DO NOTHING");
    cluster.await_rows("B", &insert, "");
    cluster
}

/// Repeats the statement at A until it is no longer refused. Returns whether it made the index.
fn create(cluster: &Cluster, statement: &str) -> bool {
    let is_final = |answer: &Result<_, String>| answer.as_ref().err().is_none_or(|error| error.starts_with("23505"));
    eventually(|| cluster.try_sql("A", statement), is_final).is_ok()
}

#[test]
fn duplicates_at_another_site_fail_the_whole_transaction_until_they_are_mended() {
    let cluster = start_with_rows_at_b(3000);
    cluster.await_rows("B", "UPDATE notes SET body = '7' WHERE owner = 'B' AND id = 2999", "");
    let with_a_note = format!("INSERT INTO notes VALUES ('A', 1, '') ON CONFLICT DO NOTHING; {CREATE}");
    assert!(!create(&cluster, &with_a_note));
    cluster.await_rows("B", INDEXES, "");
    cluster.await_notes("A", "A", &[]);

    cluster.await_rows("B", "DELETE FROM notes WHERE owner = 'B' AND id = 2999", "");
    let mut wire = Wire::connect(&cluster.dsn("A"));
    let in_a_block = || {
        let replies =
            ["BEGIN", CREATE, "INSERT INTO notes VALUES ('A', 2, '') ON CONFLICT (owner, body) DO NOTHING", "COMMIT"];
        replies.map(|statement| wire.query(statement).replies()).join(" ")
    };
    eventually(in_a_block, |replies| !replies.contains('!'));
    cluster.await_rows("B", INDEXES, "one_each");
    eventually(
        || cluster.try_sql("B", "INSERT INTO notes VALUES ('B', 0, '7')").unwrap_err(),
        |error| error.starts_with("23505"),
    );
}

#[test]
fn of_the_index_and_a_duplicate_that_races_it_only_one_commits() {
    let cluster = start_with_rows_at_b(20_000);
    for (round, body) in [1, 20_000].into_iter().enumerate() {
        let made = std::thread::scope(|scope| {
            let making = scope.spawn(|| create(&cluster, CREATE));
            // Once B has begun to build, and before, if it can.
            let has_begun =
                |names: &Result<String, _>| round > 0 || names.as_ref().is_ok_and(|names| !names.is_empty());
            let _ = eventually(|| cluster.try_sql("B", INDEXES), has_begun);
            while !making.is_finished() {
                let _ = cluster.try_sql("B", &format!("INSERT INTO notes VALUES ('B', 0, '{body}')"));
            }
            making.join().unwrap()
        });
        let duplicates = "SET tidemark.max_lag = 0; SELECT count(*) FROM notes WHERE owner = 'B' AND id = 0";
        assert_eq!(
            eventually(|| cluster.try_sql("B", duplicates), Result::is_ok).unwrap(),
            if made { "0" } else { "1" }
        );
        cluster.await_rows("B", "DROP INDEX IF EXISTS one_each; DELETE FROM notes WHERE owner = 'B' AND id = 0", "");
    }
}

#[test]
fn a_crash_midway_leaves_no_index() {
    let cluster = start_with_rows_at_b(100_000);
    // Its own node, and then a site whose verdict it waits for.
    for victim in ["A-1", "B"] {
        let mut wire = Wire::connect(&cluster.dsn("A-1"));
        // The block keeps the trial going, however soon it passes.
        wire.query(&format!("BEGIN; {CREATE}")).send();
        let _ = eventually(
            || cluster.try_sql("C", INDEXES),
            |names| names.as_ref().is_ok_and(|names| names.contains("trial")),
        );
        cluster.run(&format!("fault kill {victim}"));
        if victim == "B" {
            let replies = wire.replies() + &wire.query("COMMIT").replies();
            assert!(replies.contains("!55T0"), "{replies}");
        }
        cluster.run(&format!("fault start {victim}"));
        cluster.await_rows("B", INDEXES, "");
        cluster.await_rows("A-1", INDEXES, "");
    }
    cluster.await_rows("B", "INSERT INTO notes VALUES ('B', 0, '7') ON CONFLICT (owner, id) DO NOTHING", "");
}

#[test]
fn a_migration_proves_its_constraints_on_a_large_table_while_nodes_pause() {
    let cluster = start_with_rows_at_b(200_000);
    let migration = [
        "BEGIN",
        "ALTER TABLE notes ADD COLUMN extra integer",
        "INSERT INTO notes VALUES ('A', 1, '', 1)",
        "ALTER TABLE notes ALTER body SET NOT NULL, ADD CONSTRAINT positive CHECK (id > 0)",
        CREATE,
        "COMMIT",
    ];
    let mut wire = Wire::connect(&cluster.dsn("A-1"));
    let mut migrate = || migration.map(|statement| wire.query(statement).replies()).join(" ");
    cluster.await_rows("B", "INSERT INTO notes VALUES ('B', 300000, NULL) ON CONFLICT DO NOTHING", "");
    eventually(&mut migrate, |replies| replies.contains("!23502"));
    cluster.await_rows("B", INDEXES, "");
    cluster.await_rows("B", "DELETE FROM notes WHERE owner = 'B' AND id = 300000", "");

    std::thread::scope(|scope| {
        let migrating = scope.spawn(|| eventually(migrate, |replies| !replies.contains('!')));
        for node in ["B-1", "A-2", "C-1"].iter().take_while(|_| !migrating.is_finished()) {
            cluster.run(&format!("fault pause {node}"));
            std::thread::sleep(std::time::Duration::from_secs(1));
            cluster.run(&format!("fault resume {node}"));
        }
    });
    for (row, code) in [("0, 'x'", "23514"), ("300000, NULL", "23502"), ("300000, '7'", "23505")] {
        let insert = format!("INSERT INTO notes VALUES ('B', {row})");
        eventually(|| cluster.try_sql("B", &insert).unwrap_err(), |error| error.starts_with(code));
    }
}
