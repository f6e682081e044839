//! What statements mean under each `tidemark.scope`, at a site that lacks some owners' rows.

use tidemark_base::Scope::{self, All, Held, Own};
use tidemark_sql::setting::{WRITE_OWNERS, WRITE_TIME};

use crate::database::Database;

const REFUSED: &str = "55T03";

/// Every owner has one row in each table. SGSIN writes its own and AE1's, and holds BEANR's and NLRTM's of `copied` and `sailings`.
fn ports() -> Database {
    let mut database = Database::new(
        "CREATE TABLE copied (port text, id int, n int, PRIMARY KEY (port, id));
         CREATE TABLE private (port text, id int, n int, PRIMARY KEY (port, id));
         CREATE TABLE calls (port text, id int, dest text, PRIMARY KEY (port, id));
         CREATE TABLE sailings (id int PRIMARY KEY, port text, n int)
             WITH (tidemark.owner_column = 'port', tidemark.accepts_ids = on);
         CREATE TABLE homed (id int PRIMARY KEY, dest text);
         CREATE VIEW seen AS SELECT * FROM copied;
         CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM copied); END $$;
         CREATE FUNCTION far() RETURNS text LANGUAGE sql STABLE AS $$ SELECT 'USLAX' $$;
         INSERT INTO homed VALUES (1, 'BEANR'), (2, 'USLAX');
         INSERT INTO calls VALUES ('SGSIN', 1, 'BEANR'), ('SGSIN', 2, 'USLAX')",
    );
    for (id, owner) in (1..).zip(["AE1", "BEANR", "NLRTM", "SGSIN", "USLAX"]) {
        let rows = format!(
            "INSERT INTO copied VALUES ('{owner}', 1, {id}); INSERT INTO private VALUES ('{owner}', 1, {id});
             INSERT INTO sailings VALUES ({id}, '{owner}', {id})"
        );
        database.run_at(if owner == "AE1" { "SGSIN" } else { owner }, &rows);
    }
    database
}

fn under(database: &mut Database, scope: Scope, query: &str) -> String {
    database.scope = Some(scope);
    database.answer(query)
}

/// Each line has the answers under 'all', 'own' and 'held', with `-` for a refusal, and then a statement. One that starts with `FROM`
/// counts rows.
fn check(database: &mut Database, cases: &str) {
    let mut wrong = Vec::new();
    for line in cases.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let words = Vec::from_iter(line.splitn(4, ' '));
        let query =
            if words[3].starts_with("FROM") { format!("SELECT count(*) {}", words[3]) } else { words[3].to_owned() };
        let answers = [All, Own, Held].map(|scope| under(database, scope, &query).replace(REFUSED, "-"));
        wrong.extend((answers != words[..3]).then(|| format!("{} for {line}", answers.join(" "))));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_statement_that_names_no_owner_means_the_scope() {
    let cases = "
        - 2 4 FROM copied
        - 2 2 FROM private
        - 2 4 FROM seen WHERE port IS NOT NULL
        - 2 4 SELECT total()
        - 1 1 SELECT n FROM copied ORDER BY port LIMIT 1
        - 2 4 FROM copied WHERE port = 'SGSIN' OR id = 1
        - 2 4 FROM copied WHERE NULL::text IS NULL OR port = NULL
        - 2 2 FROM copied JOIN private USING (port, id)
        - 2 2 FROM private p JOIN seen s ON s.port = p.port
        - 2 4 FROM copied LEFT JOIN private USING (port, id)
        - 2 4 FROM copied FULL JOIN private USING (port, id)
        - 0 2 FROM copied c LEFT JOIN private p USING (port) WHERE p.port IS NULL
        - 2 6 FROM copied c JOIN private p ON p.port <> c.port
        - 2 2 FROM copied c WHERE EXISTS (SELECT FROM private p WHERE p.port = c.port)
        - 0 2 FROM copied c WHERE NOT EXISTS (SELECT FROM private p WHERE p.port = c.port)
        - 2 2 FROM copied WHERE (port, id) IN (SELECT port, id FROM private)
        - 0 2 FROM copied WHERE port NOT IN (SELECT port FROM private)
        - 2 2 FROM copied c, LATERAL (SELECT n FROM private p WHERE p.port = c.port LIMIT 1) l WHERE l.n > 0
        - 2 2 FROM (SELECT (SELECT count(*) FROM private p WHERE p.port = c.port) n FROM copied c) x WHERE n > 0
        - 1 0 FROM homed h WHERE NOT EXISTS (SELECT FROM copied c WHERE c.n = h.id)
        - 0 2 FROM copied c WHERE NOT EXISTS (SELECT FROM (TABLE private UNION ALL TABLE private) p WHERE p.port = c.port)
        - 2 2 FROM (TABLE copied UNION TABLE seen) c JOIN private USING (port)
        - 2 2 WITH c AS MATERIALIZED (SELECT * FROM copied WHERE id = 1) SELECT count(*) FROM c JOIN private USING (port)
        2 2 2 FROM homed
        0 0 0 FROM copied WHERE false
        0 0 0 FROM (SELECT * FROM copied LIMIT 0) x";
    check(&mut ports(), cases);
}

#[test]
fn an_owner_that_is_named_in_any_way_is_read_or_refused_under_every_scope() {
    let forms = "
        FROM copied WHERE port = '@'
        FROM copied WHERE '@' = port::varchar
        FROM copied WHERE port IN ('@', 'nobody')
        FROM copied WHERE port = '@' OR port = 'SGSIN' AND id = 9
        FROM copied WHERE NOT (port <> '@' OR id <> 1)
        FROM copied WHERE port BETWEEN '@' AND '@Z'
        FROM copied WHERE port LIKE '@%'
        FROM copied WHERE lower(port) = lower('@')
        FROM copied WHERE port IS NOT DISTINCT FROM '@'
        FROM copied WHERE (port, id) = ('@', 1)
        FROM copied WHERE (port, id) IN (('@', 1), ('SGSIN', 9))
        FROM copied WHERE '@'::text IS NULL OR port = '@'
        FROM copied WHERE CASE port WHEN '@' THEN true END
        FROM copied WHERE port = (SELECT dest FROM homed WHERE id = #)
        FROM copied WHERE port IN (SELECT dest FROM calls WHERE port = 'SGSIN' AND id = #)
        FROM copied WHERE (port, id) IN (SELECT dest, 1 FROM homed WHERE id = #)
        FROM copied x WHERE EXISTS (SELECT FROM homed h WHERE h.dest = x.port AND h.id = #)
        FROM seen WHERE port = ANY ('{@}')
        FROM (SELECT lower(port) p FROM seen) x WHERE p = lower('@')
        FROM (WITH x AS (SELECT * FROM copied) SELECT FROM x WHERE port = '@') y
        FROM (WITH x AS MATERIALIZED (SELECT * FROM copied) SELECT FROM x WHERE port = '@') y
        FROM (SELECT port FROM copied UNION SELECT port FROM sailings) x WHERE port = '@'
        FROM (SELECT port FROM copied WHERE port = '@' UNION SELECT port FROM seen WHERE false) x JOIN sailings USING (port)
        FROM (SELECT port, sum(n) FROM copied GROUP BY port) x WHERE port = '@'
        FROM (SELECT FROM copied GROUP BY lower(port) HAVING lower(port) = lower('@')) x
        FROM (SELECT WHERE '@' IN (SELECT port FROM copied)) x
        FROM (WITH x AS MATERIALIZED (SELECT * FROM copied WHERE port = '@') SELECT FROM x JOIN sailings USING (port)) y
        FROM copied x LEFT JOIN homed h ON h.dest = x.port AND h.id = # WHERE h.id IS NOT NULL
        FROM copied x LEFT JOIN homed h ON h.dest = x.port WHERE h.id + 0 = #
        FROM homed h LEFT JOIN copied x ON x.id = h.id WHERE lower(x.port) LIKE lower('@')
        FROM copied FULL JOIN sailings USING (port) WHERE port = '@'
        FROM copied JOIN sailings s USING (port) WHERE s.port = '@'
        FROM copied a LEFT JOIN seen b ON b.port = a.port LEFT JOIN seen c ON c.port = b.port WHERE a.port = '@' AND c.n + 0 > 0
        FROM copied JOIN (VALUES ('@'), ('nobody')) v (port) USING (port)
        FROM unnest('{@}'::text[]) p JOIN seen ON port = p
        FROM calls c JOIN copied x ON x.port = c.dest WHERE c.port = 'SGSIN' AND c.id = #
        FROM seen x, calls c WHERE x.port = c.dest AND x.id = 1 AND c.port = 'SGSIN' AND c.id + 0 = #
        FROM homed h JOIN copied x ON lower(x.port) = lower(h.dest) WHERE h.id = #
        FROM homed h LEFT JOIN copied x ON x.port = h.dest WHERE h.id = # AND x.n IS NOT NULL
        FROM homed h JOIN copied x ON x.port = h.dest JOIN sailings s ON s.port = x.port WHERE h.id = #
        FROM homed h WHERE id = # AND EXISTS (SELECT FROM seen x WHERE x.port = h.dest)
        FROM homed h WHERE EXISTS (SELECT FROM seen x WHERE x.port = h.dest) AND id + 0 = #
        FROM homed WHERE id = # AND (dest, 1) IN (SELECT port, id FROM copied)
        FROM homed WHERE id = # AND NOT dest NOT IN (SELECT port FROM copied)
        SELECT (SELECT count(*) FROM copied WHERE port = h.dest) FROM homed h WHERE id = #
        SELECT sum((dest IN (SELECT port FROM copied))::int) FROM homed WHERE id = #
        WITH RECURSIVE r AS (SELECT port, 0 d FROM sailings WHERE port = '@' UNION ALL SELECT c.port, d + 1 FROM r JOIN copied c USING (port) WHERE d < 1) SELECT max(d) FROM r";
    let mut database = ports();
    for index in ["SELECT", "CREATE INDEX ON copied (id); CREATE INDEX ON calls (dest); CREATE INDEX ON homed (dest)"] {
        database.run(index).unwrap();
        database.build_indexes(usize::MAX);
        for (owner, id, answers) in [("BEANR", "1", "\n1 1 1 "), ("USLAX", "2", "\n- - - ")] {
            check(&mut database, &forms.replace('@', owner).replace('#', id).replace("\n        ", answers));
        }
    }
}

#[test]
fn a_condition_that_could_name_an_owner_is_never_taken_for_none() {
    let cases = "
        - - - FROM copied WHERE port <> 'SGSIN'
        4 4 4 FROM copied WHERE port <> 'USLAX'
        - - - FROM copied WHERE port || id = 'USLAX1'
        - - - FROM copied WHERE port = far()
        - - - FROM copied WHERE port = 'USLAX' OR id = 9
        - 1 1 FROM copied WHERE port = 'BEANR' OR id = 9
        - - - SELECT n FROM copied WHERE port IN ('AE1', 'USLAX') LIMIT 1
        - - - FROM (SELECT * FROM copied LIMIT 9) x WHERE port = 'USLAX'
        - 1 1 FROM (SELECT * FROM copied LIMIT 9) x WHERE port = 'BEANR'
        - 2 4 SELECT place FROM (SELECT port, rank() OVER (ORDER BY n) place FROM copied) x WHERE port = 'SGSIN'
        - - - SELECT bool_or(port = 'USLAX') FROM copied
        - - - SELECT bool_or(port LIKE 'US%') FROM copied
        - - - SELECT bool_or(port NOT IN ('AE1', 'SGSIN')) FROM copied
        - - - SELECT sum(CASE port WHEN 'USLAX' THEN n ELSE 0 END) FROM copied
        - 2 2 SELECT sum(CASE port WHEN 'BEANR' THEN n ELSE 0 END) FROM copied
        - - - SELECT count(*) FILTER (WHERE port = 'USLAX') OVER () FROM copied
        - - - FROM seen WHERE port = 'BEANR' AND port NOT IN (SELECT port FROM private)
        - - - SELECT count(*) FILTER (WHERE port = 'USLAX') FROM copied
        - 1 0 FROM homed h LEFT JOIN copied x ON x.n = h.id WHERE x.port IS NULL OR x.port = 'SGSIN'
        - 1 0 FROM homed h LEFT JOIN copied x ON x.n = h.id WHERE coalesce(x.port, 'SGSIN') = 'SGSIN'
        0 0 0 FROM copied WHERE port = 'SGSIN' AND (port, id) NOT IN (SELECT port, id FROM private)
        21000 21000 21000 FROM copied WHERE port IN ('SGSIN', (SELECT dest FROM homed))";
    check(&mut ports(), cases);
}

#[test]
fn a_hit_on_a_primary_key_without_the_owner_is_complete() {
    let cases = "
        1 1 1 FROM sailings WHERE id = 4
        0 0 0 FROM sailings WHERE id = 4 AND n = 9
        1 0 1 FROM sailings WHERE id = 2
        - 0 0 FROM sailings WHERE id = 5
        - 0 0 FROM sailings WHERE id = 99
        2 1 2 FROM sailings WHERE id IN (2, 4)
        2 1 2 FROM sailings WHERE id = 2 OR id = 4
        - 1 1 FROM sailings WHERE id IN (4, 5)
        - 1 1 FROM sailings WHERE n = 4
        2 1 2 FROM homed h JOIN sailings s ON s.id = h.id
        1 1 1 FROM sailings b JOIN sailings a ON b.id = a.n WHERE a.id = 4
        1 1 1 FROM sailings b JOIN sailings a USING (id) WHERE a.id = 4
        4 4 4 UPDATE sailings SET n = n WHERE id = 4 RETURNING n
        4 4 4 INSERT INTO sailings VALUES (4) ON CONFLICT (id) DO UPDATE SET n = 4 RETURNING n";
    check(&mut ports(), cases);
}

#[test]
fn writes_follow_the_scope_and_constraints_do_not() {
    let mut database = ports();
    let schema = "CREATE TABLE checked (port text PRIMARY KEY CHECK (total() < 5)) WITH (tidemark.owner_column = port);
         CREATE TABLE child (port text PRIMARY KEY, dest text, id int, FOREIGN KEY (dest, id) REFERENCES copied) WITH (tidemark.owner_column = port)";
    database.run(schema).unwrap();
    let cases = "
        - 1;4 1;4 UPDATE private SET n = n RETURNING n
        - 1;4 42501 UPDATE copied SET n = n RETURNING n
        42501 42501 42501 DELETE FROM private WHERE port = 'USLAX'
        42501 42501 42501 DELETE FROM private WHERE port IN ('SGSIN', 'USLAX')
        42501 42501 42501 DELETE FROM copied WHERE port LIKE 'B%'
        - - - DELETE FROM private WHERE port LIKE 'B%'
        4 4 4 UPDATE copied c SET n = p.n FROM private p WHERE p.port = c.port AND c.port = 'SGSIN' RETURNING c.n
        4 4 4 UPDATE copied c SET n = (SELECT n FROM private p WHERE p.port = c.port) WHERE port = 'SGSIN' RETURNING n
        4 4 4 INSERT INTO copied VALUES ('SGSIN', 1) ON CONFLICT (port, id) DO UPDATE SET n = (SELECT n FROM private WHERE port = excluded.port) RETURNING n
        4 4 4 WITH u AS (UPDATE copied SET n = n WHERE port = 'SGSIN' RETURNING port) SELECT n FROM private JOIN u USING (port)
        - 1 1 WITH u AS (UPDATE private SET n = n) SELECT 1
        - - - INSERT INTO checked VALUES ('SGSIN')
        1 1 1 DELETE FROM child WHERE port = 'SGSIN'; INSERT INTO child VALUES ('SGSIN', 'BEANR', 1) RETURNING id";
    check(&mut database, cases);
}

#[test]
fn values_outside_the_scope_cannot_be_dropped() {
    let mut database = ports();
    database
        .run("CREATE SCHEMA old; CREATE TABLE old.t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)")
        .unwrap();
    for drop in ["ALTER TABLE private DROP COLUMN n", "DROP TABLE private", "DROP SCHEMA old CASCADE"] {
        assert_eq!([Own, Held, All].map(|scope| under(&mut database, scope, drop)), [REFUSED, REFUSED, ""], "{drop}");
    }
    let harmless = "DROP VIEW seen; DROP TABLE homed; CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port); DROP TABLE t;
        ALTER TABLE copied ADD COLUMN x int; ALTER TABLE copied DROP COLUMN x";
    assert_eq!(under(&mut database, Own, harmless), "");
    database.memory.copy_from([&["BEANR", "NLRTM", "USLAX"]; 3]);
    assert_eq!([Own, Held].map(|scope| under(&mut database, scope, "DROP TABLE copied")), [REFUSED, ""]);
}

#[test]
fn a_share_narrows_only_the_table_that_is_written() {
    let mut database = ports();
    let function =
        "CREATE FUNCTION private_n(text) RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM private WHERE port = $1'";
    database.run(function).unwrap();
    database.settings = vec![(WRITE_OWNERS.to_owned(), "SGSIN".to_owned())];
    for (write, answer) in [
        ("UPDATE private SET n = n RETURNING n", "4"),
        ("UPDATE private SET n = n WHERE port = 'AE1' AND id = 1 RETURNING n", ""),
        ("UPDATE private SET n = n WHERE port IN ('SGSIN', 'USLAX') RETURNING n", "4"),
        ("UPDATE copied c SET n = p.n FROM private p WHERE p.port = c.port RETURNING c.n", "4"),
        ("UPDATE private p SET n = (SELECT max(n) FROM private q WHERE q.port = p.port) RETURNING n", "4"),
        ("UPDATE copied SET n = (SELECT max(n) FROM private)", REFUSED),
        ("UPDATE sailings SET n = total()", REFUSED),
        ("INSERT INTO copied SELECT port, 2, n FROM private RETURNING n", "4"),
        ("INSERT INTO copied SELECT port, 4, private_n(port) FROM sailings RETURNING n", "4"),
        ("INSERT INTO copied SELECT port, 3, n FROM private ORDER BY port, id LIMIT 1", REFUSED),
        ("INSERT INTO copied SELECT port, 3, n FROM private LIMIT 1", "0A000"),
        ("INSERT INTO copied VALUES ('nobody', 1)", "42501"),
        ("WITH d AS (DELETE FROM private RETURNING n) INSERT INTO homed SELECT n FROM d", "0A000"),
    ] {
        assert_eq!(under(&mut database, All, write), answer, "{write}");
    }
}

#[test]
fn a_write_is_cut_into_shares_only_if_they_cannot_bear_on_each_other() {
    let mut database = ports();
    let schema = "CREATE TABLE made (id serial PRIMARY KEY, port varchar(9), n float8) WITH (tidemark.owner_column = 'port');
        CREATE FUNCTION take() RETURNS int LANGUAGE sql AS $$ UPDATE private SET n = n + 1 WHERE port = 'SGSIN' RETURNING n $$;
        CREATE FUNCTION here() RETURNS text LANGUAGE sql STABLE AS 'SELECT tidemark.local_site()';
        CREATE FUNCTION same(text) RETURNS text LANGUAGE sql STABLE AS 'SELECT $1';
        CREATE FUNCTION other() RETURNS int LANGUAGE sql STABLE AS $$ SELECT max(n) FROM copied WHERE port = 'AE1' $$";
    database.run(schema).unwrap();
    database.settings = vec![(WRITE_OWNERS.to_owned(), "SGSIN".to_owned())];
    let refused = [
        "INSERT INTO made (port, n) VALUES ('SGSIN', take()), ('NLRTM', take())",
        "UPDATE copied SET n = (SELECT take())",
        "UPDATE copied SET port = 'AE1' WHERE port = 'NLRTM'",
        "UPDATE copied SET n = (SELECT max(n) FROM copied WHERE port = 'AE1')",
        "UPDATE copied SET n = other()",
        "INSERT INTO copied SELECT upper(port), id + 9, n FROM copied WHERE port = 'AE1'",
        "INSERT INTO made (n) SELECT 1 FROM homed",
        "INSERT INTO made (port) SELECT tidemark.local_site() FROM homed",
        "INSERT INTO made (port) SELECT here() FROM homed",
        "INSERT INTO made (port) SELECT p FROM homed, (SELECT tidemark.local_site() AS p) s",
        "WITH s AS (SELECT tidemark.local_site() AS p) INSERT INTO made (port) SELECT p FROM s",
        "INSERT INTO made (port) SELECT port FROM private UNION ALL SELECT here()",
        "INSERT INTO made (port) VALUES (CASE WHEN random() < 0.5 THEN 'SGSIN' ELSE 'NLRTM' END)",
        "INSERT INTO made (port) SELECT p FROM unnest(ARRAY['SGSIN', 'NLRTM']) p ORDER BY random() LIMIT 1",
        "INSERT INTO made (port) SELECT p FROM unnest(ARRAY['SGSIN', 'NLRTM']) p ORDER BY md5(p || now()) LIMIT 1",
        "INSERT INTO made (port) SELECT owner FROM tidemark.copies",
        "INSERT INTO made (port) SELECT max(p) FROM unnest(ARRAY['SGSIN', 'NLRTM']) p WHERE md5(p || current_setting('tidemark.site')) < '8'",
        "INSERT INTO made (port) SELECT q FROM current_setting('tidemark.site') p, LATERAL (SELECT p AS q OFFSET 0) s",
        "WITH s AS (SELECT p, random() r FROM unnest(ARRAY['SGSIN']) p) INSERT INTO made (port) SELECT p FROM s WHERE r < 0.5",
        "UPDATE made SET n = r FROM (SELECT port, id, rank() OVER (ORDER BY id) r FROM made) x WHERE (x.port, x.id) = (made.port, made.id)",
        "UPDATE made SET n = r FROM (SELECT port, count(*) OVER (PARTITION BY port) + count(*) OVER () r FROM made) x WHERE x.port = made.port",
        "UPDATE made SET n = r FROM (SELECT port, count(*) OVER (PARTITION BY port) r FROM made LIMIT 1) x WHERE x.port = made.port",
    ];
    let accepted = [
        "UPDATE made SET n = r FROM (SELECT port, count(*) OVER (PARTITION BY port) r FROM made) x WHERE x.port = made.port",
        "WITH s AS (SELECT port, random() FROM private WHERE port = 'SGSIN' AND now() > '2020-01-01') INSERT INTO made (port, n) SELECT * FROM s",
        "INSERT INTO made (port, n) SELECT port, max(length(now()::text)) FROM private GROUP BY port",
        "INSERT INTO made (port, n) VALUES ('SGSIN', take())",
        "INSERT INTO made (port) VALUES (tidemark.local_site())",
        "INSERT INTO made (n) VALUES (random())",
        "INSERT INTO made (port, n) SELECT port, n FROM private WHERE random() < 0.5",
        "INSERT INTO made (port, n) SELECT p, random() FROM unnest(ARRAY['SGSIN', 'NLRTM']) p",
        "INSERT INTO made (port) SELECT same(p) FROM unnest(ARRAY['SGSIN', 'NLRTM']) p",
        "INSERT INTO made (port, n) SELECT port, n FROM made",
        "INSERT INTO copied SELECT * FROM private ON CONFLICT (port, id) DO UPDATE SET port = excluded.port",
        "DELETE FROM made a USING made b WHERE a.port = b.port AND a.n = b.n AND a.id > b.id",
    ];
    let by_clock = [
        "INSERT INTO made (port) VALUES (CASE WHEN now() > '2020-01-01' THEN 'SGSIN' ELSE 'NLRTM' END)",
        "INSERT INTO made (port) SELECT max(p) FROM unnest(ARRAY['SGSIN', 'NLRTM']) p WHERE md5(p || now()) < '8'",
    ];
    // Only with one time for all parts.
    assert_eq!(by_clock.map(|write| under(&mut database, All, write)), ["0A000"; 2]);
    database.settings.push((WRITE_TIME.to_owned(), "2021-02-03T04:05:06.5Z".to_owned()));
    let now = "INSERT INTO made (port, n) SELECT port, extract(second FROM now()) FROM private RETURNING n";
    assert_eq!(under(&mut database, All, now), "6.5");
    let accepted = accepted.into_iter().chain(by_clock).map(|write| (write, ""));
    let cases = refused.map(|write| (write, "0A000")).into_iter().chain(accepted);
    let wrong = Vec::from_iter(cases.filter(|(write, answer)| under(&mut database, All, write) != *answer));
    assert_eq!(wrong, []);
}

#[test]
fn the_refusal_gives_the_three_ways_on() {
    let mut database = ports();
    database.scope = Some(All);
    let error = database.run("SELECT * FROM private").map(drop).unwrap_err();
    assert!(error.message.ends_with("those of BEANR, NLRTM, USLAX"), "{error}");
    let hint = error.hint.as_deref().unwrap();
    assert!(
        ["WHERE port = 'SGSIN'", "[copies.private]", "tidemark.scope"].iter().all(|way| hint.contains(way)),
        "{hint}"
    );
}
