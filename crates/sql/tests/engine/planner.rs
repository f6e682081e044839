//! Ordinary queries read about as many rows as they must, however they are written, and whatever the size of their tables.

use crate::database::Database;
use crate::random_plans::{Queries, undone};

const BOOKINGS: usize = 20_000;

/// The index on `status` is the oldest, and nearly useless. `account` has none.
fn bookings() -> Database {
    Database::new(&format!(
        "CREATE TABLE customers (id int PRIMARY KEY, name text NOT NULL, country text NOT NULL, account int NOT NULL);
         CREATE TABLE bookings (id int PRIMARY KEY, customer_id int NOT NULL, account int NOT NULL, status text NOT NULL,
             made int NOT NULL, day date, paid bool NOT NULL, teu int);
         CREATE INDEX ON bookings (status); CREATE INDEX ON bookings (customer_id); CREATE INDEX ON bookings (made);
         CREATE INDEX ON bookings (day); CREATE INDEX ON bookings (paid);
         INSERT INTO customers SELECT i, 'c' || i, 'C' || i % 50, i + 7 FROM generate_series(1, 1000) i;
         INSERT INTO bookings SELECT i, 1 + i * 79 % 997, 8 + i * 79 % 997, CASE WHEN i % 1000 = 0 THEN 'held' ELSE 'confirmed' END,
             i / 2, CASE WHEN i % 2000 > 0 THEN date '2000-01-01' + i / 10 END, i % 500 > 0, i % 4 FROM generate_series(1, {BOOKINGS}) i;
         CREATE FUNCTION first_customer() RETURNS int STABLE LANGUAGE sql AS 'SELECT min(id) FROM customers';
         CREATE VIEW named AS SELECT b.*, c.name FROM bookings b JOIN customers c ON c.id = b.customer_id;
         CREATE VIEW totals AS SELECT customer_id, sum(teu) AS teu FROM bookings GROUP BY 1"
    ))
}

#[test]
fn ordinary_queries_read_few_rows() {
    let (mut database, mut wide) = (bookings(), Vec::new());
    for (rows_max, query) in [
        (50, "SELECT * FROM bookings WHERE customer_id = 5 AND status = 'confirmed'"),
        (50, "SELECT * FROM bookings WHERE status = 'confirmed' AND made BETWEEN 100 AND 110"),
        (50, "UPDATE bookings SET teu = 1 WHERE status = 'confirmed' AND customer_id = 5"),
        (80, "SELECT * FROM bookings WHERE id = 7 OR customer_id = 5"),
        (30, "SELECT * FROM bookings WHERE day IS NULL"),
        (90, "SELECT * FROM bookings WHERE NOT paid"),
        (50, "SELECT * FROM bookings WHERE day >= timestamptz '2005-06-22 12:00Z'"),
        (50, "SELECT * FROM bookings ORDER BY day DESC NULLS LAST LIMIT 10"),
        (4, "SELECT min(day), max(day) FROM bookings"),
        (210, "SELECT count(*) FROM bookings WHERE made < 100"),
        (BOOKINGS, "SELECT sum(teu) FROM bookings WHERE status = 'confirmed'"),
        (50, "SELECT * FROM bookings WHERE status = 'held' ORDER BY made DESC LIMIT 10"),
        (30, "SELECT * FROM bookings WHERE status = 'confirmed' ORDER BY made DESC LIMIT 10"),
        (50, "SELECT * FROM bookings ORDER BY made DESC, teu LIMIT 10"),
        (20, "SELECT * FROM customers c JOIN bookings b ON c.id = b.customer_id ORDER BY b.id DESC LIMIT 10"),
        (40, "SELECT * FROM named ORDER BY made DESC LIMIT 10"),
        (20, "WITH w AS (SELECT * FROM bookings WHERE teu > 0) SELECT * FROM w ORDER BY id DESC LIMIT 10"),
        (20, "SELECT * FROM (SELECT id FROM bookings UNION ALL SELECT id FROM customers) u ORDER BY id DESC LIMIT 10"),
        (2, "SELECT * FROM (SELECT id FROM bookings UNION SELECT id FROM customers) u WHERE id = 3"),
        (300, "SELECT customer_id, sum(teu) FROM bookings GROUP BY 1 ORDER BY 1 DESC LIMIT 5"),
        (150, "SELECT DISTINCT customer_id FROM bookings ORDER BY 1 LIMIT 5"),
        (10, "SELECT DISTINCT teu FROM bookings LIMIT 3"),
        (2, "SELECT * FROM named WHERE id = length(current_user)"),
        (3, "SELECT * FROM named WHERE id = (SELECT min(id) FROM customers)"),
        (3, "SELECT * FROM named WHERE id = first_customer()"),
        (3, "SELECT * FROM customers c JOIN named n ON n.id = c.account + 1 WHERE c.id = 7 AND lower(c.name) = 'c7'"),
        (1050, "SELECT * FROM named WHERE name = 'c7'"),
        (1100, "SELECT * FROM totals t JOIN customers c ON c.id = t.customer_id WHERE c.name = 'c7'"),
        (50, "SELECT * FROM customers c LEFT JOIN totals t ON c.id = t.customer_id WHERE c.id = 7"),
        (
            50,
            "SELECT * FROM (SELECT customer_id, rank() OVER (PARTITION BY customer_id ORDER BY teu) FROM bookings) r WHERE customer_id = 5",
        ),
        (4 * BOOKINGS, "SELECT * FROM customers c WHERE NOT EXISTS (SELECT FROM bookings WHERE account = c.account)"),
        (
            1100,
            "SELECT * FROM bookings b WHERE EXISTS (SELECT FROM customers c WHERE c.id = b.customer_id AND name = 'c7')",
        ),
        (10, "SELECT * FROM customers WHERE id < 4 AND id IN (SELECT customer_id FROM bookings)"),
    ] {
        database.run(query).unwrap();
        let rows_read = database.memory.rows_read;
        if rows_read > rows_max {
            wide.push(format!(
                "{query} read {rows_read} rows:\n{}",
                database.answer(&format!("EXPLAIN {query}")).replace(';', "\n")
            ));
        }
    }
    assert!(wide.is_empty(), "{}", wide.join("\n"));
}

#[test]
fn a_cached_plan_follows_the_data() {
    let mut database = Database::new(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX ON t (a); CREATE INDEX ON t (b);
         INSERT INTO t SELECT i, i, 1 FROM generate_series(1, 5000) i;
         CREATE FUNCTION matching() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t WHERE a = 1 AND b = 1'",
    );
    for query in ["SELECT count(*) FROM t WHERE a = 1 AND b = 1", "SELECT matching()"] {
        for _ in 0..2 {
            database.run("UPDATE t SET a = b, b = a").unwrap();
            let rows_read = |_: &usize| database.answer(query) == "1" && database.memory.rows_read > 3;
            assert!((0..1000).take_while(rows_read).count() < 1000, "{query} keeps its plan");
            assert_eq!(database.answer(query), "1");
        }
        for _ in 0..2 {
            database.run("UPDATE t SET a = b, b = a; ANALYZE").unwrap();
            assert_eq!((database.answer(query).as_str(), database.memory.rows_read), ("1", 3), "{query}");
        }
    }
}

#[test]
fn nothing_is_computed_that_nobody_reads() {
    let mut database = Database::new(
        "CREATE TABLE s (id int PRIMARY KEY, capacity int, sold int); INSERT INTO s VALUES (1, 0, 0), (2, 10, 5);
         CREATE VIEW fill AS SELECT id, 100 * sold / capacity AS percent FROM s",
    );
    for (query, answer) in [
        ("WITH f AS (SELECT capacity, 100 * sold / capacity AS p FROM s) SELECT p FROM f WHERE capacity > 0", "50"),
        ("SELECT percent FROM fill JOIN (VALUES (2)) wanted (id) USING (id)", "50"),
        ("SELECT count(*) FROM (SELECT id, (SELECT sold FROM s) FROM s) x", "2"),
        ("SELECT count(*) FROM (SELECT id, sum(1 / capacity) FROM s GROUP BY id) x", "2"),
        ("SELECT count(*) FROM (SELECT 1 / capacity FROM s UNION ALL SELECT percent FROM fill) x", "4"),
    ] {
        assert_eq!(database.answer(query), answer, "{query}");
    }
}

/// Each of these would fail on the row of `other`, and show its secret in the error.
#[test]
fn no_expression_of_a_reader_sees_a_row_that_a_view_hides() {
    let mut database = Database::new(
        "CREATE TABLE t (id int PRIMARY KEY, tenant text, secret text); CREATE TABLE mine (tenant text);
         INSERT INTO t VALUES (1, 'other', 'hidden'), (2, 'me', '7'); INSERT INTO mine VALUES ('me');
         CREATE VIEW joined AS SELECT t.* FROM t JOIN mine USING (tenant);
         CREATE VIEW asked AS SELECT * FROM t WHERE (SELECT count(*) FROM mine WHERE mine.tenant = t.tenant) > 0;
         CREATE VIEW united AS SELECT t.* FROM t JOIN mine USING (tenant) UNION SELECT * FROM t WHERE false;
         CREATE VIEW grouped AS SELECT id, secret FROM t GROUP BY id HAVING max(tenant) = 'me'",
    );
    for view in ["joined", "asked", "united", "grouped"] {
        for query in [
            "SELECT count(*) FROM # WHERE secret::int = 7",
            "SELECT 1 - count(*) FROM # WHERE id = 1 AND secret::int = 7",
            "SELECT count(*) FROM (SELECT * FROM #) s WHERE secret::int = 7",
            "SELECT count(*) FROM (SELECT secret::int AS n FROM #) s WHERE n = 7",
            "SELECT count(*) FROM (SELECT secret::int AS n FROM # GROUP BY 1) s WHERE n = 7",
            "SELECT count(*) FROM (VALUES (7)) v (n) JOIN # ON secret::int = n",
            "SELECT count(*) FROM t WHERE id = 2 AND id IN (SELECT secret::int - 5 FROM #)",
        ] {
            for guess in [0, 60, 120] {
                database.guesses = Some(Some(Box::new(tidemark_sql::Guesses(vec![vec![guess; 50].into()]))));
                assert_eq!(database.answer(&query.replace('#', view)), "1", "{query} on {view}");
            }
        }
    }
}

/// 777 is the price of a hidden row, and 778 that of none.
#[test]
fn no_error_tells_whether_a_hidden_row_has_a_value() {
    let mut database = Database::new(
        "CREATE TABLE rates (id int PRIMARY KEY, tenant text, price int); CREATE TABLE mine (tenant text);
         CREATE TABLE bands (price int PRIMARY KEY, label text); INSERT INTO mine VALUES ('me');
         INSERT INTO rates VALUES (1, 'other', 777), (2, 'me', 7); INSERT INTO bands VALUES (7, '1'), (777, 'x'), (778, 'x');
         CREATE VIEW shown AS SELECT rates.* FROM rates JOIN mine USING (tenant)",
    );
    let mut random = Queries::new();
    for query in [
        "SELECT id FROM shown WHERE price = # AND id <> current_user::text::int",
        "SELECT id FROM shown WHERE price BETWEEN # AND current_user::text::int",
        "SELECT id FROM shown WHERE price = # AND id <> (SELECT price FROM bands)",
        "SELECT id FROM shown WHERE price = # AND id <> (random()::text || 'x')::int",
        "SELECT id FROM shown WHERE price = # AND id IN (SELECT price FROM bands WHERE label::int = 1)",
        "SELECT id FROM shown s LEFT JOIN bands b ON b.price = s.id + 776 AND label::int = 1 WHERE s.price = #",
        "SELECT id FROM shown s LEFT JOIN bands b ON b.price = s.price AND label::int = 1 WHERE s.price = #",
        "SELECT id FROM shown s LEFT JOIN (SELECT * FROM bands WHERE label::int = 1) b USING (price) WHERE s.price = #",
        "SELECT (SELECT id FROM shown s WHERE s.price = b.price AND id <> label::int) FROM bands b WHERE price = #",
    ] {
        for _ in 0..40 {
            let guesses = Vec::from_iter((0..100).map(|_| random.below(120) as u8));
            let [hidden, absent] = ["777", "778"].map(|price| {
                database.guesses = Some(Some(Box::new(tidemark_sql::Guesses(vec![guesses.clone().into()]))));
                undone(&mut database, &query.replace('#', price))
            });
            assert!(matches!(&*absent, "" | "null" | "NULL" | "22P02"), "{query}: {absent}");
            assert_eq!(hidden, absent, "{query}");
        }
    }
}
