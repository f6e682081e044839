//! A PostgreSQL database comes in by `tidemark import`, and goes back by stock `pg_dump`.

use std::process::Command;

use crate::postgres::{PROGRAMS, Postgres, psql};
use crate::support::{Cluster, eventually};

const PORTS: &str = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 5 }\n[report_copies.bookings]\nB = [\"A\"]\n";
const ORDINARY: &str = include_str!("../../../../tests/tools/dumped.sql");
const BOOKINGS: &str = "
CREATE TABLE bookings (id bigserial PRIMARY KEY, port text NOT NULL, note text CHECK (note <> 'bad'), UNIQUE (port, note));
INSERT INTO bookings (port, note) SELECT (ARRAY['A', 'B'])[1 + n % 2], 'n' || n FROM generate_series(1, 25000) n;
CREATE FUNCTION twice(n integer) RETURNS integer LANGUAGE plpgsql STABLE AS $$ BEGIN\nRETURN 2 * n;\nEND $$;
CREATE FUNCTION all_codes() RETURNS SETOF codes LANGUAGE sql SECURITY DEFINER AS 'SELECT * FROM public.codes';
REVOKE EXECUTE ON FUNCTION all_codes FROM PUBLIC;
CREATE VIEW a_view AS SELECT code FROM all_codes();
GRANT SELECT ON codes TO PUBLIC;
ALTER TABLE codes ADD CHECK (code <> 'x') NOT VALID;";
/// Its names have no schemas, as those in a dump have.
const LATER: &str = "
CREATE TABLE bills (n bigint DEFAULT nextval('invoice_numbers'), size integer DEFAULT twice(2) CHECK (twice(size) < 9));
CREATE TABLE été (a integer, gone integer, b integer);
ALTER TABLE été DROP gone;
CREATE VIEW big_bills (doubled) AS SELECT twice(size) FROM bills;
CREATE VIEW grouped AS SELECT email, count(*) FROM customers GROUP BY id;
INSERT INTO bills (n) VALUES (1);";
const IMPORT: &str = "import dump.sql --home A --owner-column bookings=port --connections 1";

#[test]
fn a_database_moves_in_and_out_again_and_is_equal() {
    let (cluster, source, target) = (Cluster::start_as_written(PORTS, ""), Postgres::start(), Postgres::start());
    assert!(!psql(&source.dsn(), &format!("{ORDINARY}{BOOKINGS}")).contains("ERROR"));
    let dump = run("pg_dump", &[&source.dsn()]);
    let line_of = |text: &str| 1 + dump[..dump.find(text).unwrap()].matches('\n').count();

    let late_row = "\tA\tn24000\n";
    for (file, cause) in [
        (dump.replace(late_row, "\tZ\tn24000\n"), format!("line {}: \"Z\" is not a site", line_of(late_row))),
        (dump[..dump.find(late_row).unwrap() + late_row.len()].to_owned(), "cut short".into()),
        (
            format!("{dump}CREATE POLICY p ON public.codes; CREATE STATISTICS s ON a, b FROM t;"),
            "2 of the statements".into(),
        ),
        (format!("{dump}COMMIT;"), "no such statement".into()),
        ("PGDMP".into(), "pg_restore".into()),
    ] {
        cluster.write("dump.sql", &file);
        cluster.check_fails(IMPORT, &cause);
    }
    cluster.write("dump.sql", &dump.replace(late_row, "\tA\tbad\n"));
    assert!(cluster.run(&format!("{IMPORT} --dry-run")).contains("25008 rows"));
    cluster.await_rows("A", "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'", "0");
    cluster.check_fails(IMPORT, &format!("line {}", line_of(late_row)));
    cluster.write("dump.sql", &dump);
    cluster.run(IMPORT);

    for dsn in [source.dsn(), cluster.dsn("A")] {
        assert!(!psql(&dsn, LATER).contains("ERROR"));
    }
    cluster.await_rows("A", "SELECT count(*) FROM bookings", "25000");
    cluster.write("back.sql", &run("pg_dump", &["--no-owner", &cluster.dsn("A")]));
    run("psql", &["-X", "-v", "ON_ERROR_STOP=1", &target.dsn(), "-f", cluster.path("back.sql").to_str().unwrap()]);
    let relations = ["customers", "orders", "codes", "audit", "totals", "bookings", "a_view", "bills", "big_bills"];
    let queries =
        relations.map(|name| format!("SELECT count(*), md5(string_agg(t::text, '' ORDER BY t::text)) FROM {name} t"));
    let others = [
        r"\d customers",
        r"\d orders",
        r"\d codes",
        r"\d été",
        r"\d big_bills",
        r"\dp",
        "SELECT proacl FROM pg_proc WHERE proname = 'all_codes'",
    ];
    for query in queries.iter().map(String::as_str).chain(others) {
        let (before, after) = (psql(&source.dsn(), query), psql(&target.dsn(), query));
        assert!(before == after && !before.contains("ERROR"), "{query} gave\n{before}\nand now gives\n{after}");
    }

    cluster.try_sql("A", "CREATE USER desk PASSWORD 'of the desk' IN ROLE tidemark_reader").unwrap();
    cluster.try_sql("A", "ALTER ROLE desk SET tidemark.scope = 'own'").unwrap();
    let lacking = format!(
        "{}{}user=desk&password=of%20the%20desk",
        cluster.dsn("B"),
        if cluster.dsn("B").contains('?') { '&' } else { '?' }
    );
    eventually(|| psql(&lacking, "SHOW tidemark.scope"), |shown| shown.contains("own"));
    let partial = Command::new(format!("{PROGRAMS}/pg_dump")).arg(&lacking).output().unwrap();
    assert!(String::from_utf8_lossy(&partial.stderr).contains("does not hold"), "{partial:?}");

    cluster
        .try_sql("A", "CREATE VIEW kinds AS SELECT count(*) FROM (SELECT DISTINCT * FROM audit, (SELECT 1) b) a")
        .unwrap();
    cluster.try_sql("A", "ALTER TABLE audit ADD more integer").unwrap();
    let outgrown = Command::new(format!("{PROGRAMS}/pg_dump")).arg(cluster.dsn("A")).output().unwrap();
    assert!(String::from_utf8_lossy(&outgrown.stderr).contains("dumping the view kinds"), "{outgrown:?}");
    run("pg_dump", &["-T", "kinds", &cluster.dsn("A")]);

    for site in ["A", "B"] {
        let insert = format!("INSERT INTO bookings (port) VALUES ('{site}') RETURNING (id > 25000)::text");
        assert_eq!(eventually(|| cluster.try_sql(site, &insert), Result::is_ok).unwrap(), "true");
    }
    assert!(psql(&cluster.dsn("A"), "INSERT INTO bookings VALUES (1, 'A')").contains("giving the id"));
}

fn run(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(format!("{PROGRAMS}/{program}")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
