//! Which uses of a counter are only shown, and which are exact.

use super::*;

const SAILINGS: &str = "
    CREATE TABLE sailings (id integer PRIMARY KEY, free integer CHECK (free >= 0), vessel integer DEFAULT 1);
    CREATE TABLE vessels (id integer PRIMARY KEY, kept integer);
    INSERT INTO sailings VALUES (1, 50);
    INSERT INTO vessels VALUES (1, 40);
    CREATE FUNCTION free_of(integer) RETURNS integer LANGUAGE sql AS 'SELECT free FROM sailings WHERE id = $1';
    CREATE FUNCTION all_sailings() RETURNS SETOF sailings LANGUAGE sql AS 'SELECT * FROM sailings';
    CREATE FUNCTION doubled(integer) RETURNS integer LANGUAGE sql AS 'SELECT 2 * $1';
    CREATE FUNCTION is_enough(integer) RETURNS boolean LANGUAGE sql AS 'SELECT doubled($1) >= 80';
    CREATE FUNCTION parts(OUT id integer, OUT free integer) LANGUAGE sql AS 'SELECT id, free FROM sailings';
    CREATE FUNCTION loaded() RETURNS sailings LANGUAGE plpgsql AS $$ DECLARE it sailings; BEGIN
        SELECT * INTO it FROM sailings;
        IF it IS NULL OR it.vessel <> 1 THEN RAISE 'no such sailing'; END IF;
        RETURN it;
    END $$;
    CREATE FUNCTION listed() RETURNS TABLE (id integer, free integer) LANGUAGE plpgsql AS $$ DECLARE it record; BEGIN
        FOR it IN SELECT * FROM sailings LOOP id := it.id; free := it.free; RETURN NEXT; END LOOP;
    END $$;
    CREATE FUNCTION by_variable() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE it sailings := loaded(); n integer; BEGIN
        n := it.free - 40;
        IF n < 0 THEN RETURN 0; END IF;
        RETURN it.free;
    END $$;
    CREATE FUNCTION by_loop() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE n integer := 0; BEGIN
        FOR i IN 1..free_of(1) LOOP n := n + 1; END LOOP;
        RETURN n;
    END $$;
    CREATE FUNCTION by_execute() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE n integer; BEGIN
        EXECUTE 'SELECT free FROM sailings' INTO n;
        IF n < 40 THEN RETURN 0; END IF;
        RETURN n;
    END $$;
    CREATE FUNCTION by_returning() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE n integer; BEGIN
        UPDATE sailings SET vessel = 1 RETURNING free INTO n;
        IF n < 40 THEN RETURN 0; END IF;
        RETURN n;
    END $$;
    CREATE FUNCTION store(n integer) RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE 'UPDATE sailings SET free = $1' USING n;
        RETURN 1;
    END $$";
const LOAD: &str = "SELECT free FROM sailings WHERE id = 1";
const SELL: &str = "UPDATE sailings SET free = 49 WHERE id = 1";

/// What is left after each block that found 50 and takes one, if a rival takes 40 before its COMMIT.
fn left_after(blocks: &[[&str; 2]]) -> Vec<String> {
    let cluster = Cluster::start("sites = { A = 1 }", SAILINGS);
    let [mut wire, mut rival] = ["A"; 2].map(|site| Wire::connect(&cluster.dsn(site)));
    wire.check("SET tidemark.counters = 'sailings.free'", "SET; idle");
    let left = blocks.iter().map(|[query, write]| {
        rival.check("UPDATE sailings SET free = 50", "UPDATE 1; idle");
        assert_eq!(wire.value(&format!("BEGIN; {query}")), "50", "{query}");
        let written = wire.query(write).replies();
        assert!(!written.contains('!') && written.contains(" 1"), "{write}: {written}");
        rival.check("UPDATE sailings SET free = free - 40", "UPDATE 1; idle");
        wire.query("COMMIT").replies();
        rival.value("UPDATE sailings SET free = free RETURNING free")
    });
    left.collect()
}

fn check(blocks: &[[&str; 2]], expected: &str) {
    let wrong = Vec::from_iter(blocks.iter().zip(left_after(blocks)).filter(|(_, left)| left != expected));
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_number_that_is_only_shown_or_assigned_may_move() {
    let joined =
        "SELECT s.free FROM (SELECT * FROM sailings ORDER BY id LIMIT 1) s LEFT JOIN vessels v ON v.id = s.vessel";
    let blocks = [
        [LOAD, SELL],
        [joined, SELL],
        ["SELECT free FROM sailings WHERE free > 5 AND EXISTS (SELECT 1 FROM vessels WHERE id = vessel)", SELL],
        ["SELECT (SELECT free FROM sailings WHERE id = 1)", SELL],
        ["SELECT sum(free) FROM sailings GROUP BY vessel HAVING count(*) > 0", SELL],
        ["SELECT free_of(1)", SELL],
        ["SELECT free FROM all_sailings()", SELL],
        [
            "SELECT free FROM all_sailings() s JOIN vessels v ON v.id = vessel WHERE s.id = 1 ORDER BY s.id LIMIT 1",
            SELL,
        ],
        ["SELECT free FROM parts() WHERE id = 1", SELL],
        ["SELECT free FROM listed() WHERE id = 1", SELL],
        ["SELECT free FROM loaded() WHERE vessel = 1", SELL],
        ["SELECT (it).free FROM (SELECT loaded() AS it OFFSET 0) s WHERE (it).id = 1", SELL],
        ["SELECT doubled(free) / 2 FROM sailings", SELL],
        ["SELECT free FROM (SELECT id, sum(free) OVER (ORDER BY id) AS free FROM sailings) s WHERE id = 1", SELL],
        ["SELECT coalesce(max(free), 0)::text FROM sailings", SELL],
        ["SELECT free FROM sailings ORDER BY free", SELL],
        [LOAD, "SELECT store(49)"],
        [LOAD, "UPDATE sailings SET free = free - 1 WHERE free - 3 >= 0 RETURNING free"],
        [LOAD, "UPDATE sailings SET free = (SELECT free FROM sailings WHERE id = 1) - 1"],
        [LOAD, "UPDATE sailings SET free = 49 FROM vessels v WHERE v.id = vessel"],
        [LOAD, "INSERT INTO sailings VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET free = 49"],
        [
            LOAD,
            "MERGE INTO sailings t USING vessels v ON v.id = t.vessel WHEN MATCHED THEN UPDATE SET free = t.free - 1",
        ],
    ];
    check(&blocks, "9");
}

#[test]
fn a_query_that_tests_the_number_goes_by_the_true_one() {
    let queries = [
        "SELECT free FROM sailings WHERE free >= 39.5",
        "SELECT free FROM sailings WHERE free - 3 >= 40",
        "SELECT free FROM sailings WHERE free IN (49, 50)",
        "SELECT free FROM sailings WHERE free_of(id) >= 40",
        "SELECT free FROM sailings WHERE free + 0 BETWEEN 40 AND 60",
        "SELECT CASE WHEN free::numeric >= 40 THEN free END FROM sailings",
        "SELECT free FROM sailings JOIN vessels v ON v.id = vessel AND free > kept",
        "SELECT free FROM (SELECT * FROM sailings LIMIT 1) s WHERE free >= 40",
        "SELECT free FROM (SELECT free FROM sailings UNION SELECT 0) s WHERE free >= 40",
        "SELECT free FROM (SELECT free, rank() OVER (ORDER BY id) FROM sailings) s WHERE free >= 40",
        "SELECT sum(free) FROM sailings HAVING sum(free) >= 40",
        "SELECT free FROM sailings WHERE (SELECT free FROM sailings WHERE id = 1) >= 40",
        "SELECT free FROM sailings WHERE 40 <= ANY (SELECT free FROM sailings)",
        "SELECT free FROM sailings s WHERE EXISTS (SELECT 1 FROM vessels WHERE kept < s.free OFFSET 0)",
        "WITH s AS MATERIALIZED (SELECT * FROM sailings) SELECT free FROM s WHERE free >= 40",
        "SELECT free FROM sailings WHERE free::text LIKE '5%'",
        "SELECT CASE WHEN true THEN free END FROM sailings ORDER BY free LIMIT 1",
        "SELECT free FROM (SELECT free, free::text LIKE '5%' FROM sailings ORDER BY 2 OFFSET 0) s",
        "SELECT 50 * (ARRAY[free] @> ARRAY[50])::integer FROM sailings",
        "SELECT DISTINCT free FROM sailings",
        "SELECT DISTINCT ON (free / 40) free FROM sailings",
        "SELECT free FROM sailings UNION SELECT 50",
        "SELECT sum(free) FROM sailings GROUP BY free / 40",
        "SELECT sum(DISTINCT free) FROM sailings",
        "SELECT sum(free) FILTER (WHERE free / 40 = 1) FROM sailings",
        "SELECT (array_agg(free ORDER BY free))[1] FROM sailings",
        "SELECT free * rank() OVER (ORDER BY free) FROM sailings",
        "SELECT CASE WHEN sum(free) OVER () >= 40 THEN free END FROM sailings",
        "SELECT greatest(free, 40) FROM sailings",
        "SELECT nullif(free, 10) FROM sailings",
        "SELECT free * (free / 40)::boolean::integer FROM sailings",
        "SELECT count(*) FROM sailings, generate_series(1, free)",
        "SELECT free * is_enough(free)::integer FROM sailings",
        "SELECT free FROM all_sailings() WHERE free >= 40",
        "SELECT free FROM all_sailings() JOIN vessels ON free > kept",
        "SELECT free FROM parts() WHERE free >= 40",
        "SELECT free FROM listed() WHERE free >= 40",
        "SELECT (it).free FROM (SELECT all_sailings() AS it) s WHERE (it).free >= 40",
        "SELECT (it).free FROM (SELECT loaded() AS it OFFSET 0) s WHERE it > (1, 40, 1)::sailings",
        "SELECT by_variable()",
        "SELECT by_loop()",
        "SELECT by_execute()",
        "SELECT by_returning()",
    ];
    check(&queries.map(|query| [query, SELL]), "10");
}

#[test]
fn all_by_which_a_write_finds_its_rows_is_exact() {
    let writes = [
        "UPDATE sailings SET free = 49 WHERE free_of(id) >= 40",
        "UPDATE sailings SET free = CASE WHEN free >= 40 THEN free - 1 ELSE free END",
        "DO $$ BEGIN IF free_of(1) >= 40 THEN UPDATE sailings SET free = 49; END IF; END $$; SELECT 1",
        "UPDATE sailings t SET free = 49 FROM sailings s WHERE s.id = t.id AND s.free - 3 >= 40",
        "UPDATE sailings t SET free = 49 FROM all_sailings() s WHERE s.free >= 40",
        "UPDATE sailings SET free = 49 WHERE id = (SELECT id FROM (SELECT id, free FROM sailings UNION SELECT 2, 30) s ORDER BY free DESC LIMIT 1)",
        "DELETE FROM vessels WHERE kept < free_of(1); INSERT INTO vessels VALUES (1, 40); UPDATE sailings SET free = 49",
        "INSERT INTO sailings VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET free = 49 WHERE free_of(1) >= 40",
        "MERGE INTO sailings t USING sailings s ON s.id = t.id WHEN MATCHED AND s.free >= 40 THEN UPDATE SET free = 49",
    ];
    check(&writes.map(|write| [LOAD, write]), "10");
}
