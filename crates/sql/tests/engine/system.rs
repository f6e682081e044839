//! `pg_catalog` and `information_schema`. The SQL test files compare their contents with PostgreSQL's.

use tidemark_sql::activity::{ErrandsDone, Listed, Topic};
use tidemark_value::Value;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE SCHEMA yard;
    CREATE TABLE yard.cranes (id serial PRIMARY KEY, name text UNIQUE CHECK (name <> ''));
    CREATE TABLE lifts (crane integer REFERENCES yard.cranes, at time DEFAULT '9:00');
    CREATE VIEW busy AS SELECT crane FROM lifts;
    CREATE FUNCTION twice(n integer) RETURNS integer LANGUAGE sql AS 'SELECT 2 * n';
    COMMENT ON TABLE lifts IS 'one for each box'";

#[test]
fn every_table_can_be_read_whole_and_none_written() {
    let mut database = Database::new(SCHEMA);
    let listed = database.run("SELECT oid::regclass::text FROM pg_class WHERE oid < 16384").unwrap().unwrap();
    assert!(listed.rows.len() > 50);
    // Some views need what the site's nodes say.
    let mut supply = tidemark_sql::Supply::default();
    let listings = [Topic::Clients, Topic::Statements].map(|topic| (topic, Listed(Default::default()))).into();
    supply.errands = Some(Box::new(ErrandsDone { listings, ..Default::default() }));
    database.draws.insert(Default::default()).begin_statement(Some(&supply));
    for row in listed.rows {
        let Value::Text(name) = &row[0] else { panic!("{row:?}") };
        let answer = database.run(&format!("SELECT *, to_json(t) FROM {name} t"));
        assert!(answer.is_ok(), "{name}: {answer:?}");
        assert_eq!(database.answer(&format!("DELETE FROM {name}")), "42501", "{name}");
    }
}

/// `tidemark backup` compares this digest between the sites.
#[test]
fn the_catalogs_digest_tells_a_table_from_one_that_was_made_anew_in_its_place() {
    let make = "CREATE TABLE t (port text PRIMARY KEY) WITH (tidemark.owner_column = port)";
    let mut database = Database::new(make);
    let mut look = |change: &str| {
        database.run(change).unwrap();
        ["schema_dump", "schema_state WHERE kind = 'catalog'"]
            .map(|from| database.answer(&format!("SELECT text FROM tidemark.{from}")))
    };
    let (first, same) = (look("SELECT 1"), look("INSERT INTO t VALUES ('SGSIN')"));
    let anew = look(&format!("DROP TABLE t; {make}"));
    assert!(first == same && first[0] == anew[0] && first[1] != anew[1], "{first:?} {anew:?}");
}
