//! Whatever a cluster has accepted, a restore makes again. `BACKUP_SEEDS=0..50` tries more random schemas than CI does.

use std::fs;
use std::path::Path;

use postgres::{Client, NoTls, SimpleQueryMessage};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Cluster, as_migration, eventually};
use crate::write_once;

pub const ONE_SITE: &str = "[sites]\nA = 1\n";
pub const TWO_SITES: &str = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[groups]\nLANE = ['A', 'B']\n";
const DUMP: &str = "SELECT kind, name, text FROM tidemark.schema_dump";
const STEPS: usize = 250;

/// Keywords of one dialect or another, and names that need quotes.
const NAMES: [&str; 24] = [
    "a",
    "b",
    "Mixed Case",
    "select",
    "key",
    "value",
    "top",
    "user",
    "default",
    "check",
    "it's",
    "q\"q",
    "é,(",
    "time",
    "interval",
    "exclude",
    "if",
    "a;b",
    "back\\slash",
    "current_date",
    "end",
    "null",
    "values",
    "a_name_so_long_that_nothing_can_be_added_to_it_without_cutting",
];

/// Each type, with expressions that give its awkward values.
const TYPES: [(&str, &[&str]); 19] = [
    ("boolean", &["true", "false", "(1 IS NOT NULL)"]),
    ("smallint", &["-32768", "0", "7"]),
    ("integer", &["2147483647", "-1", "fee()", "total()"]),
    ("bigint", &["-9223372036854775807 - 1", "1", "fee() + 1"]),
    ("numeric", &["'NaN'", "'Infinity'", "'-Infinity'", "1.50", "1.5", "1e-40", "-1e90", "0.000"]),
    ("numeric(6, 2)", &["1.005", "-9999.99", "'NaN'"]),
    ("double precision", &["'NaN'", "'-0'", "'-Infinity'", "0.1", "5e-324", "1.7976931348623157e308", "random()"]),
    ("text", &["''", "'\\N'", "'\\.'", "E'\\t\\n\\r\\\\'", "'it''s; -- é, )'", "' '", "chr(1)", "repeat('x', 9000)"]),
    ("varchar(3)", &["'ab    '", "'é'", "''"]),
    ("uuid", &["gen_random_uuid()", "'00000000-0000-0000-0000-000000000000'"]),
    ("date", &["'infinity'", "'0001-01-01 BC'", "'2027-02-28'", "'12345-06-07'", "current_date"]),
    ("timestamp(3)", &["'-infinity'", "'2027-01-01 23:59:59.9996'", "'4713-01-01 BC'"]),
    ("timestamptz", &["now()", "clock_timestamp()", "'294276-12-31 23:59:59.999999+00'", "'0044-03-15 BC'"]),
    (
        "interval",
        &["'1 mon'", "'30 days'", "'-1 year 2 days -00:00:00.000001'", "'2562047788 hours'", "'-178000000 years'"],
    ),
    ("bytea", &["''", "'\\x005c0a09'", "'\\xff'"]),
    ("json", &["E' {\"a\":\\t1,\\n\"a\": \"\\\\u0000\"} '", "'null'"]),
    ("jsonb", &["'{\"b\": [1.0, \"\\n\"], \"a\": null}'", "'\"\"'"]),
    ("text[]", &["'{}'", "ARRAY['NULL', NULL, '', ' a', '{\"},\\']", "ARRAY[E'\\n']"]),
    ("bytea[]", &["ARRAY['\\x00'::bytea, NULL]", "'{}'"]),
];

#[test]
fn random_schemas_and_rows_come_back_as_they_were() {
    let seeds = std::env::var("BACKUP_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("BACKUP_SEEDS is a range such as 0..50");
    let (mut all_accepted, mut all_steps) = (0, 0);
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let (old, mut maker) =
            (Cluster::start(TWO_SITES, ""), Maker { random: ChaCha8Rng::seed_from_u64(seed), tables: vec![] });
        let (mut at_a, mut at_b, mut accepted) = (connect(&old, "A"), connect(&old, "B"), 0);
        for step in 0..STEPS {
            let (site, statement) = maker.step();
            let outcome = settled(
                if site == "A" { &mut at_a } else { &mut at_b },
                &format!("SET tidemark.request_id = 'step {step}'; {statement}"),
            );
            accepted += usize::from(outcome.is_ok());
        }
        let new = restored(&old, TWO_SITES);
        let rows =
            require_same(&old, &new, &["A", "B"], &maker.tables.iter().map(|table| &*table.name).collect::<Vec<_>>());
        println!("seed {seed}: {accepted} of {STEPS} statements were accepted, and {rows} lines of rows compared");
        assert!(accepted > STEPS / 5 && rows > 20, "too little was made to show anything");
        (all_accepted, all_steps) = (all_accepted + accepted, all_steps + STEPS);
    }
    assert!(all_accepted > all_steps / 3, "too little was made to show anything");
}

#[test]
fn rows_that_strain_a_limit_come_back() {
    let old = Cluster::start(ONE_SITE, "");
    let indexes: String = (0..64).map(|_| "CREATE INDEX ON indexed (note);").collect();
    for statement in [
        // As text, the second row is more than a transaction may be sent.
        "CREATE TABLE documents (port text, id int, front bytea, back bytea, note text, PRIMARY KEY (port, id))",
        "INSERT INTO documents VALUES ('A', 1), ('A', 3)",
        "INSERT INTO documents SELECT 'A', 2, b, b, E'\\t\\\\N\\n' FROM convert_to(repeat('x', 22000000), 'utf8') b",
        // The last row is too long for an index that came later. The restore finds that out after loading the others.
        "CREATE TABLE notes (port text, id int, note text, PRIMARY KEY (port, id))",
        "INSERT INTO notes SELECT 'A', i, repeat('x', 3000 * i) FROM generate_series(1, 3) i",
        "CREATE INDEX CONCURRENTLY ON notes (note)",
        // One batch of these rows has more than 64 MiB of index entries.
        &format!("CREATE TABLE indexed (port text, id int, note text, PRIMARY KEY (port, id)); {indexes}"),
        "INSERT INTO indexed SELECT 'A', i, repeat('x', 8000) FROM generate_series(1, 70) i",
        "INSERT INTO indexed SELECT 'A', i, repeat('x', 8000) FROM generate_series(71, 140) i",
    ] {
        write_once(&old, "A", statement);
    }
    let new = restored(&old, ONE_SITE);
    for query in [
        "SELECT id, md5(front), md5(back), note FROM documents",
        "SELECT count(*), sum(length(note)) FROM indexed",
        "SELECT id, length(note) FROM notes",
        DUMP,
    ] {
        assert_eq!(settled(&mut connect(&new, "A"), query).unwrap(), settled(&mut connect(&old, "A"), query).unwrap());
    }
}

#[test]
fn what_an_orm_makes_comes_back_and_no_id_is_given_again() {
    let old = Cluster::start(TWO_SITES, "");
    let draw = "INSERT INTO parcels (weight) SELECT 1 FROM generate_series(1, 40); INSERT INTO calls (port) VALUES (tidemark.local_site())";
    for (site, statement) in [
        ("B", "CREATE SCHEMA shop; CREATE TABLE shop.users (id serial, gone text, name text, boss int)"),
        ("B", "INSERT INTO shop.users (name, boss) VALUES ('a', 2), ('b', 1), ('c', NULL)"),
        ("B", "ALTER TABLE shop.users DROP gone, ADD PRIMARY KEY (id), ADD FOREIGN KEY (boss) REFERENCES shop.users"),
        (
            "B",
            "CREATE TABLE log (who int REFERENCES shop.users ON DELETE CASCADE); INSERT INTO log VALUES (3), (3), (1)",
        ),
        (
            "B",
            "CREATE VIEW z AS SELECT who FROM log; CREATE VIEW a AS SELECT count(*) FROM z; COMMENT ON TABLE log IS 'it''s'",
        ),
        (
            "A",
            "CREATE TABLE parcels (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, port text, weight int) WITH (tidemark.owner_column = 'port')",
        ),
        ("A", "CREATE TABLE calls (port text, id bigserial, PRIMARY KEY (port, id))"),
        (
            "A",
            "CREATE TABLE fees (port text, call bigint, PRIMARY KEY (port, call), FOREIGN KEY (port, call) REFERENCES calls)",
        ),
        ("A", "CREATE SEQUENCE falling INCREMENT -3; SELECT setval('falling', -7)"),
        ("A", "ALTER DATABASE tidemark SET tidemark.text_keys_name_owners = off"),
        ("A", draw),
        ("B", draw),
        ("B", "INSERT INTO fees SELECT port, id FROM calls; DELETE FROM parcels WHERE id % 10 > 0"),
    ] {
        write_once(&old, site, statement);
    }
    let new = restored(&old, TWO_SITES);
    require_same(
        &old,
        &new,
        &["A", "B"],
        &["shop.users ORDER BY id", "log ORDER BY 1", "a", "parcels", "calls", "fees"],
    );

    let ask = |site, query| settled(&mut connect(&new, site), query).unwrap_or_else(|code| code);
    let next = "SELECT nextval('parcels_id_seq')";
    for site in ["A", "B"] {
        let last = settled(&mut connect(&old, site), "SELECT max(id) FROM parcels").unwrap();
        assert!(ask(site, next).parse::<u32>().unwrap() > last.parse().unwrap());
        assert_eq!(ask(site, draw), "");
    }
    assert!(ask("A", "SELECT nextval('falling')").parse::<i64>().unwrap() < -7);
    assert_eq!(ask("B", "DELETE FROM calls"), "23503");
    assert_eq!(ask("A", "INSERT INTO log VALUES (1)"), "42501");
    assert_eq!(ask("B", "INSERT INTO log VALUES (2); DELETE FROM shop.users WHERE id = 3; SELECT * FROM a"), "2");
    assert_eq!(ask("B", "INSERT INTO shop.users (name) VALUES ('d') RETURNING id > 3"), "t");
}

/// `tests/backups/README.md` has the statements that made these.
#[test]
fn a_backup_from_the_first_release_restores() {
    let new = Cluster::start(TWO_SITES, "");
    new.run(&format!("restore {}", fixture(&new, "6632af8")));
    let mut client = connect(&new, "A");
    let mut ask = |query: &str| settled(&mut client, query).unwrap_or_else(|code| code);
    assert_eq!(ask("SELECT * FROM kinds WHERE port = 'A'"), KINDS);
    assert_eq!(ask("SELECT id, voyage, ref, fee, late FROM bookings WHERE port = 'A'"), "1|7|x|5|t\n2|8|y|5|t");
    assert_eq!(ask("SELECT free FROM pools"), "90");
    assert_eq!(settled(&mut connect(&new, "B"), "SELECT count(*) FROM all_bookings()").unwrap(), "1");
    assert_eq!(ask("SELECT book(3, 'x')"), "6");
    assert_eq!(ask("INSERT INTO bookings VALUES ('A', 4, 7, 'z') RETURNING fee, late, made IS NULL"), "5|t|f");
    assert_eq!(ask("INSERT INTO bookings VALUES ('A', 5, 8, 'w')"), "23514");
    assert_eq!(ask("SELECT orphan()"), "42P01");
    assert_eq!(
        ask("CREATE TABLE gone (port text PRIMARY KEY) WITH (tidemark.owner_column = port); SELECT orphan()"),
        "0"
    );
    let as_desk = format!("postgresql://desk:secret@{}", new.dsn("A").split_once('@').unwrap().1);
    eventually(|| Client::connect(&as_desk, NoTls).map(drop), Result::is_ok).unwrap();
}

const KINDS: &str = "A|t|-1|1.50|NaN|a\tb\\N|00000000-0000-0000-0000-000000000001|2027-01-04|2027-01-04 10:00:00+00|1 mon -2 days|\\x005c|{\"a\": 1}|{x,NULL}";

#[test]
fn a_restore_that_cannot_make_something_loads_the_rest_and_fails() {
    let new = Cluster::start(ONE_SITE, "");
    new.check_fails(&format!("restore {}", fixture(&new, "6632af8-dropped-function")), "SET DEFAULT fee()");
    assert_eq!(settled(&mut connect(&new, "A"), "SELECT * FROM bookings, zones").unwrap(), "A|1|5|A");
    assert!(
        settled(&mut connect(&new, "A"), "INSERT INTO bookings VALUES ('A', -1, 1)").unwrap_err().starts_with("23514")
    );
}

/// A copy beside the `cluster`, since a restore leaves a note in its backup.
pub fn fixture(cluster: &Cluster, name: &str) -> String {
    let copy = cluster.path(name);
    fs::create_dir_all(&copy).unwrap();
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/backups").join(name)).unwrap() {
        let file = file.unwrap();
        fs::copy(file.path(), copy.join(file.file_name())).unwrap();
    }
    copy.display().to_string()
}

pub fn restored(old: &Cluster, cluster_file: &str) -> Cluster {
    old.run("backup saved");
    let new = Cluster::start(cluster_file, "");
    new.run(&format!("restore {}", old.path("saved").display()));
    assert!(!fs::exists(new.path("data/restore.progress")).unwrap());
    new
}

/// Returns how many lines of rows it compared.
fn require_same(old: &Cluster, new: &Cluster, sites: &[&str], tables: &[&str]) -> usize {
    let calls =
        ["SELECT fee()", "SELECT total()", "SELECT count(*) FROM rows_of()", "SELECT counted()"].map(String::from);
    let mut lines = 0;
    for site in sites {
        let (old, new) = (&mut connect(old, site), &mut connect(new, site));
        assert_eq!(settled(new, DUMP).unwrap(), settled(old, DUMP).unwrap());
        for query in tables.iter().map(|table| format!("SELECT * FROM {table}")).chain(calls.clone()) {
            let expected = settled(old, &query);
            assert_eq!(settled(new, &query), expected, "{query}");
            lines += expected.map_or(0, |rows| rows.lines().count());
        }
    }
    lines
}

/// A connection whose reads are at the present.
pub fn connect(cluster: &Cluster, site: &str) -> Client {
    let mut client = None;
    eventually(|| Client::connect(&cluster.dsn(site), NoTls).map(|connected| client = Some(connected)), Result::is_ok)
        .unwrap();
    let mut client = client.unwrap();
    client.batch_execute("SET tidemark.max_lag = 0").unwrap();
    client
}

/// The rows as `a|b` lines, or the SQLSTATE, once that is not a passing refusal.
pub fn settled(client: &mut Client, sql: &str) -> Result<String, String> {
    let may_pass =
        |code: &String| ["55T01", "55T02", "53T", "532", "57", "40"].iter().any(|class| code.starts_with(class));
    let line = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("<null>")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    };
    let ask = || {
        let messages = client
            .simple_query(&as_migration(sql))
            .map_err(|error| error.code().expect("the connection holds").code().to_owned())?;
        Ok(messages.iter().filter_map(line).collect::<Vec<_>>().join("\n"))
    };
    eventually(ask, |answer| !answer.as_ref().is_err_and(may_pass))
}

/// Makes statements at random. Many are refused, which is of no concern here.
struct Maker {
    random: ChaCha8Rng,
    tables: Vec<Table>,
}

/// Names are quoted. Each column has the expressions for its type.
#[derive(Clone)]
struct Table {
    name: String,
    owner: String,
    columns: Vec<(String, &'static [&'static str])>,
}

impl Maker {
    /// A statement, after the site to run it at.
    fn step(&mut self) -> (&'static str, String) {
        let (site, owner) = self.pick(&[("A", "A"), ("B", "B"), ("B", "LANE")]);
        if self.tables.len() < 3 || self.random.random_ratio(1, 25) {
            return (site, self.create_table());
        }
        let table = self.tables.choose(&mut self.random).unwrap().clone();
        let (name, port, (column, values)) = (&table.name, &table.owner, self.pick(&table.columns));
        let (value, number) = (self.pick(values), self.random.random_range(0..9));
        let statement = match self.random.random_range(0..48) {
            0 | 1 => format!("CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT {number}'"),
            2 => "CREATE FUNCTION total(n int DEFAULT fee()) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + 1; END'"
                .into(),
            3 => format!("CREATE OR REPLACE FUNCTION ok(t text) RETURNS boolean LANGUAGE sql AS 'SELECT {number} > 1'"),
            4 => format!(
                "CREATE OR REPLACE FUNCTION rows_of() RETURNS SETOF {name} LANGUAGE sql AS $$ SELECT * FROM {name} $$"
            ),
            5 => format!(
                "CREATE OR REPLACE FUNCTION counted() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM {name} $$"
            ),
            6 => format!("DROP FUNCTION {} {}", self.pick(&["fee", "total", "ok"]), self.pick(&["", "", "CASCADE"])),
            7 if number < 4 => format!("DROP TABLE {name} {}", self.pick(&["", "CASCADE"])),
            8 | 9 => format!("ALTER TABLE {name} ALTER {column} SET DEFAULT {value}"),
            10 => format!("ALTER TABLE {name} ADD CHECK (ok({column}::text)) NOT VALID"),
            11 => format!("ALTER TABLE {name} ADD CHECK ({column} IS NOT NULL OR {port} <> 'B') NOT VALID"),
            12 => format!("ALTER TABLE {name} ADD COLUMN {}", self.column().0),
            13 => format!("CREATE INDEX CONCURRENTLY ON {name} ({column})"),
            14 => format!("CREATE UNIQUE INDEX {} ON {name} ({column}, {port})", self.name()),
            15 => format!(
                "ALTER TABLE {name} ADD UNIQUE ({port}, {column});
                 CREATE OR REPLACE FUNCTION upsert() RETURNS void LANGUAGE sql AS
                 $$ INSERT INTO {name} ({port}) VALUES ('A') ON CONFLICT ({port}, {column}) DO NOTHING $$"
            ),
            16 => format!("CREATE ROLE {} LOGIN IN ROLE tidemark_reader", self.name()),
            17 => format!("UPDATE {name} SET {column} = {value} WHERE {port} = '{owner}'"),
            _ => {
                let mut row = |_| {
                    let mut value = |(_, values): &(String, &[&'static str])| {
                        if self.random.random_ratio(1, 12) { "DEFAULT" } else { self.pick(values) }
                    };
                    format!("({}, '{owner}')", table.columns.iter().map(&mut value).collect::<Vec<_>>().join(", "))
                };
                let rows: Vec<_> = (0..3).map(&mut row).collect();
                let columns: Vec<_> = table.columns.iter().map(|(name, _)| &**name).collect();
                format!(
                    "INSERT INTO {name} ({}, {port}) VALUES {} ON CONFLICT DO NOTHING",
                    columns.join(", "),
                    rows.join(", ")
                )
            }
        };
        (site, statement)
    }

    fn create_table(&mut self) -> String {
        let mut table = Table { name: self.name(), owner: self.name(), columns: vec![] };
        let mut parts = vec![format!("{} text", table.owner)];
        let mut key = vec![table.owner.clone()];
        while table.columns.len() < 5 {
            let (definition, column) = self.column();
            if column.0 == table.owner || table.columns.iter().any(|(name, _)| *name == column.0) {
                continue;
            }
            if key.len() < 4 && !definition.contains(" json") && self.random.random_ratio(2, 3) {
                key.push(column.0.clone());
            }
            parts.insert(self.random.random_range(0..=parts.len()), definition);
            table.columns.push(column);
        }
        let statement = format!("CREATE TABLE {} ({}, PRIMARY KEY ({}))", table.name, parts.join(", "), key.join(", "));
        self.tables.push(table);
        statement
    }

    /// Its definition, and its entry in a [`Table`].
    fn column(&mut self) -> (String, (String, &'static [&'static str])) {
        let (name, (of, values)) = (self.name(), self.pick(&TYPES));
        let rules = [
            String::new(),
            format!("DEFAULT {}", values[0]),
            format!("NOT NULL DEFAULT {}", values[1]),
            format!("CHECK ({name}::text <> '?')"),
        ];
        (format!("{name} {of} {}", self.pick(&rules)), (name, values))
    }

    fn name(&mut self) -> String {
        format!("\"{}\"", self.pick(&NAMES).replace('"', "\"\""))
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }
}
