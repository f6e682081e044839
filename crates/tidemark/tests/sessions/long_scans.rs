//! Long scans read packs of rows, which a write must drop before any view shows it.

use super::*;

#[test]
fn long_scans_of_rows_and_of_their_copy_see_whole_transfers() {
    let schema =
        "CREATE TABLE notes (owner text, id integer, n integer, PRIMARY KEY (owner, id)); CREATE INDEX ON notes (n)";
    let cluster = Cluster::start(TWO_SITES, schema);
    let mut writer = Wire::connect(&cluster.dsn("A"));
    let fill = "INSERT INTO notes SELECT 'A', i, 0 FROM generate_series(0, 4999) i ON CONFLICT DO NOTHING";
    eventually(|| writer.query(fill).replies(), |replies| replies.contains("INSERT"));
    cluster.await_rows("B", "SELECT count(*) FROM notes WHERE owner = 'A'", "5000");
    let read = |dsn: String| {
        let mut wire = Wire::connect(&dsn);
        wire.check("SET client_min_messages = error; SET statement_timeout = '100s'", "SET; SET; idle");
        for _ in 0..60 {
            for condition in ["true", "n > -99999"] {
                let totals = format!("SELECT sum(n) || ' ' || count(*) FROM notes WHERE owner = 'A' AND {condition}");
                assert_eq!(wire.value(&totals), "0 5000");
            }
            let all = "SELECT n FROM notes WHERE owner = 'A' ORDER BY id DESC";
            let replies = wire.query(all).replies();
            let numbers = replies.split("; ").filter_map(|row| row.trim_matches(['[', ']']).parse::<i32>().ok());
            assert_eq!(numbers.fold((0, 0), |(sum, count), n| (sum + n, count + 1)), (0, 5000));
        }
    };
    std::thread::scope(|scope| {
        let readers = ["A", "B"].map(|site| cluster.dsn(site)).map(|dsn| scope.spawn(move || read(dsn)));
        for turn in (0u64..).take_while(|_| !readers.iter().all(|reader| reader.is_finished())) {
            let (from, to) = (turn * 7919 % 2500, 2500 + turn * 104_729 % 2500);
            let transfer =
                format!("n + CASE id WHEN {to} THEN 1 ELSE -1 END WHERE owner = 'A' AND id IN ({from}, {to})");
            writer.query(&format!("UPDATE notes SET n = {transfer}")).skim();
            let [scanned, sought] =
                ["id + 0", "id"].map(|id| format!("SELECT n FROM notes WHERE owner = 'A' AND {id} = {to}"));
            assert_eq!(writer.value(&scanned), writer.value(&sought));
        }
    });
}
