//! Runs `tests/sql/*.slt` on the engine and on PostgreSQL 15, so that both must give the answers written there.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use postgres::{Client, NoTls, SimpleQueryMessage};
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};
use tempfile::TempDir;
use tidemark_sql::Tag;
use tidemark_value::SqlError;

use crate::database::Database;

const POSTGRES_PROGRAMS: &str = "/usr/lib/postgresql/15/bin";

type Outcome = DBOutput<DefaultColumnType>;

#[test]
fn the_engine_gives_the_shared_answers() {
    run_folder("", || Database::new(""));
}

#[test]
fn the_engine_gives_its_own_answers() {
    run_folder("tidemark", || Database::new(""));
}

#[test]
fn postgres_gives_the_shared_answers() {
    let server = Server::start();
    run_folder("", || server.connect());
    run_folder("sessions", || server.connect());
}

/// Reports every record that fails, not only the first.
fn run_folder<D: DB + Send>(folder: &str, connect: impl Fn() -> D) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql").join(folder);
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<PathBuf> =
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "slt")).collect();
    assert!(!paths.is_empty());
    let mut failures = Vec::new();
    for path in paths {
        let mut runner = Runner::new(|| std::future::ready(Ok(connect())));
        for record in sqllogictest::parse_file(path).unwrap() {
            failures.extend(runner.run(record).err().map(|error| error.display(false).to_string()));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

fn rows(width: usize, rows: impl Iterator<Item = Vec<Option<String>>>) -> Outcome {
    let show = |value: Option<String>| {
        value.map_or("NULL".into(), |text| if text.is_empty() { "(empty)".into() } else { text })
    };
    let rows = rows.map(|row| row.into_iter().map(show).collect()).collect();
    DBOutput::Rows { types: vec![DefaultColumnType::Text; width], rows }
}

impl DB for Database {
    type Error = SqlError;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<Outcome, SqlError> {
        let answer = Database::run(self, sql)?.expect("a record has a statement");
        let texts = answer
            .rows
            .iter()
            .map(|row| row.iter().map(|value| (!value.is_null()).then(|| value.to_string())).collect());
        Ok(match (&answer.description.columns, answer.tag) {
            (Some(columns), _) => rows(columns.len(), texts),
            (None, Tag::Insert(count) | Tag::Update(count) | Tag::Delete(count) | Tag::Merge(count)) => {
                DBOutput::StatementComplete(count)
            }
            (None, _) => DBOutput::StatementComplete(0),
        })
    }

    fn error_sql_state(error: &SqlError) -> Option<String> {
        Some(error.code.to_string())
    }
}

pub struct Connection(pub Client);

impl DB for Connection {
    type Error = postgres::Error;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<Outcome, postgres::Error> {
        let (mut width, mut texts, mut count) = (None, Vec::new(), 0);
        for message in self.0.simple_query(sql)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => width = Some(columns.len()),
                SimpleQueryMessage::Row(row) => {
                    texts.push((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect())
                }
                SimpleQueryMessage::CommandComplete(rows) => count = rows,
                _ => {}
            }
        }
        Ok(width.map_or(DBOutput::StatementComplete(count), |width| rows(width, texts.into_iter())))
    }

    fn error_sql_state(error: &postgres::Error) -> Option<String> {
        error.code().map(|code| code.code().to_owned())
    }
}

/// A PostgreSQL of its own, which listens only on a socket in its folder.
pub struct Server {
    folder: TempDir,
    /// PostgreSQL refuses to run as root.
    as_postgres: bool,
}

impl Server {
    pub fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let server = Self { as_postgres: folder.path().metadata().unwrap().uid() == 0, folder };
        if server.as_postgres {
            assert!(Command::new("chown").arg("postgres").arg(server.folder.path()).status().unwrap().success());
        }
        let options = format!("-F -h '' -k {} -c timezone=UTC", server.folder.path().display());
        let initialise = ["-D", "data", "-U", "postgres", "-A", "trust", "--no-sync", "--locale=C", "-E", "UTF8"];
        for (program, arguments) in
            [("initdb", &initialise[..]), ("pg_ctl", &["-D", "data", "-l", "log", "-o", &options, "start"])]
        {
            let output =
                server.run(program, arguments).expect("PostgreSQL 15 is needed: apt-get install postgresql-15");
            assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
        }
        server
    }

    pub fn connect(&self) -> Connection {
        Connection(Client::configure().host_path(self.folder.path()).user("postgres").connect(NoTls).unwrap())
    }

    fn run(&self, program: &str, arguments: &[&str]) -> std::io::Result<Output> {
        let program = Path::new(POSTGRES_PROGRAMS).join(program);
        let mut command = Command::new(if self.as_postgres { Path::new("/usr/sbin/runuser") } else { &program });
        if self.as_postgres {
            command.args(["-u", "postgres", "--"]).arg(&program);
        }
        command.args(arguments).current_dir(self.folder.path()).env_remove("PGPORT").output()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.run("pg_ctl", &["-D", "data", "-m", "immediate", "stop"]);
    }
}
