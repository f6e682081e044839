//! TRUNCATE and rewrites give a table new storage. Its versions and its feed must go on from where they were.

use super::*;

const CHANGES: [&str; 3] = [
    "ALTER TABLE t ALTER n TYPE numeric",
    "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE t ALTER n TYPE real",
    "TRUNCATE t; INSERT INTO t (id, n) VALUES (1, 0)",
];

#[test]
fn no_version_comes_back_in_new_storage() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE; idle");
    wire.check("INSERT INTO t VALUES (1, 0)", "INSERT 0 1; idle");
    let mut number = |sql: &str| wire.value(sql).parse::<u64>().unwrap();
    for change in CHANGES {
        // The key with the highest version is one that has been deleted.
        number("INSERT INTO t (id, n) VALUES (2, 0) RETURNING _version");
        let highest = (0..5).map(|_| number("UPDATE t SET n = n + 1 WHERE id = 2 RETURNING _version")).max().unwrap();
        number("DELETE FROM t WHERE id = 2 RETURNING _version");
        let before = number("UPDATE t SET n = n + 1 RETURNING _version");
        number(&format!("{change}; SELECT 0"));
        let after = number("SELECT _version FROM t");
        assert!(after > before, "{change}");
        for (version, count) in [(before, 0), (after - 1, 0), (after, 1), (after, 0)] {
            let set = format!("UPDATE t SET n = 0 WHERE id = 1 AND _version = {version} RETURNING _version");
            assert_eq!(number(&format!("WITH won AS ({set}) SELECT count(*) FROM won")), count, "{change}");
        }
        assert_eq!(
            number(&format!("UPDATE t SET n = 0 WHERE id = 1 AND _version = {} RETURNING _version", after + 1)),
            after + 2
        );
        assert!(number("INSERT INTO t (id, n) VALUES (2, 0) RETURNING _version") > highest, "{change}");
        number("DELETE FROM t WHERE id = 2 RETURNING _version");
    }
}

#[test]
fn a_reader_of_the_feed_is_told_of_new_storage() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE; idle");
    wire.check("INSERT INTO t SELECT generate_series(1, 10), 0", "INSERT 0 10; idle");
    let last_after = |cursor: &str| format!("SELECT max(seq) FROM tidemark.changes('t', 'A', '{cursor}', 1000)");
    let mut last: u64 = wire.value(&last_after("0")).parse().unwrap();
    for change in CHANGES {
        let before = wire.value("SELECT tidemark.feed_cursor('t', 'A')");
        let rows: u64 = wire.value(&format!("{change}; SELECT count(*) FROM t")).parse().unwrap();
        for cursor in [&before, "0"] {
            let replies = wire.query(&last_after(cursor)).replies();
            assert!(replies.ends_with("!55T04; idle"), "{change}: {replies}");
        }
        let message = wire.error[&'M'].clone();
        assert!(message.starts_with(&format!("changes up to seq {} are no longer kept", last + 1)), "{message}");
        assert_eq!(wire.value(&last_after(message.rsplit(' ').next().unwrap())), (last + 1 + rows).to_string());
        last += 1 + rows;
    }
}
