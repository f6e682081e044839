//! `pg_catalog` and `information_schema`. The SQL test files compare their contents with PostgreSQL's.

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
    for row in listed.rows {
        let Value::Text(name) = &row[0] else { panic!("{row:?}") };
        let answer = database.run(&format!("SELECT *, to_json(t) FROM {name} t"));
        assert!(answer.is_ok(), "{name}: {answer:?}");
        assert_eq!(database.answer(&format!("DELETE FROM {name}")), "42501", "{name}");
    }
}
