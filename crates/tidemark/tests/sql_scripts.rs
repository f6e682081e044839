//! `tests/sql/*.slt` once more, through a stock driver, so that every answer crosses the wire and every write the log.

mod support;

use std::path::Path;

use postgres::{Client, NoTls, SimpleQueryMessage};
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};
use support::Cluster;

struct Connection(Client);

impl DB for Connection {
    type Error = postgres::Error;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, postgres::Error> {
        let show =
            |text: Option<&str>| text.map_or("NULL", |text| if text.is_empty() { "(empty)" } else { text }).into();
        let (mut types, mut rows, mut count) = (None, Vec::new(), 0);
        for message in self.0.simple_query(sql)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    types = Some(vec![DefaultColumnType::Text; columns.len()])
                }
                SimpleQueryMessage::Row(row) => rows.push((0..row.len()).map(|index| show(row.get(index))).collect()),
                SimpleQueryMessage::CommandComplete(changed) => count = changed,
                _ => {}
            }
        }
        Ok(types.map_or(DBOutput::StatementComplete(count), |types| DBOutput::Rows { types, rows }))
    }

    fn error_sql_state(error: &postgres::Error) -> Option<String> {
        error.code().map(|code| code.code().to_owned())
    }
}

#[test]
fn a_node_gives_the_answers_that_postgres_gives() {
    let cluster = Cluster::start("[sites]\nSGSIN = 1\n", "");
    let connect = || std::future::ready(Client::connect(&cluster.dsn("SGSIN"), NoTls).map(Connection));
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql");
    let paths = [folder.join("sessions"), folder].into_iter().flat_map(|folder| folder.read_dir().unwrap());
    let paths = paths.map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|extension| extension == "slt")).collect();
    assert!(!paths.is_empty());
    let mut failures = Vec::new();
    for path in paths {
        let mut runner = Runner::new(connect);
        for record in sqllogictest::parse_file(path).unwrap() {
            failures.extend(runner.run(record).err().map(|error| error.display(false).to_string()));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
