//! Runs real clusters for tests, through the command line and the PostgreSQL protocol alone.
//!
//! A loaded machine may cause refusals and late copies, so tests wait for what must come true, and never for a time.

#![allow(dead_code, reason = "each test file uses its own part")]

pub mod browser;
pub mod http;
pub mod page;
pub mod wire;

use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use serde_json::Value;
use tokio_postgres::{NoTls, SimpleQueryMessage};

/// Only a broken cluster takes this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A cycle of three, in which C's writes are eager to A. A has three nodes; the others have one, to keep tests light.
pub const THREE_SITES: &str = r#"
[sites]
A = 3
B = 1
C = 1

[links]
A = { B = 20, C = 60 }
B = { C = 40 }

[copies.notes]
A = ["B"]
B = ["C"]
C = ["A"]

[settings]
order = ["A", "B", "C"]
"#;

pub const NOTES: &str = "CREATE TABLE notes (owner text, id integer, body text, PRIMARY KEY (owner, id));\n";

/// A folder for one cluster. Dropping it stops the cluster, as does the death of the test.
pub struct Cluster {
    folder: tempfile::TempDir,
}

impl Cluster {
    /// Writes the files, and starts nothing.
    pub fn new(cluster_file: &str, schema: &str) -> Self {
        let cluster = Self { folder: tempfile::tempdir().unwrap() };
        cluster.write("cluster.toml", cluster_file);
        cluster.write("schema.sql", schema);
        cluster
    }

    pub fn start(cluster_file: &str, schema: &str) -> Self {
        let cluster = Self::new(cluster_file, schema);
        cluster.run(&up());
        cluster
    }

    /// As a user would: the file gets no scope that it does not have.
    pub fn start_as_written(cluster_file: &str, schema: &str) -> Self {
        Self::start(&format!("{cluster_file}\n# The scope is the default.\n"), schema)
    }

    /// The cluster's own folder is `data`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().canonicalize().unwrap().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        let text = if name.ends_with(".toml") && !name.contains('/') { with_scope_held(text) } else { text.to_owned() };
        std::fs::write(self.path(name), text).unwrap();
    }

    /// `tidemark WORDS`, for this cluster.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
        command.args(words.split_whitespace()).current_dir(self.folder.path()).env("TIDEMARK_DIR", "data");
        command.env("TIDEMARK_ACCEPT_RISK", "no-spare-copy,small-memory,unencrypted-backup");
        command
    }

    /// The command must succeed. Returns its stdout.
    #[track_caller]
    pub fn run(&self, words: &str) -> String {
        let Output { status, stdout, stderr } = self.command(words).output().unwrap();
        let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
        assert!(status.success(), "`tidemark {words}` failed:\n{stdout}{stderr}");
        stdout.into()
    }

    /// The command must fail, and say this.
    #[track_caller]
    pub fn check_fails(&self, words: &str, expected: &str) {
        let Output { status, stderr, .. } = self.command(words).output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(!status.success() && stderr.contains(expected), "`tidemark {words}` ended with {status}:\n{stderr}");
    }

    pub fn endpoints(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.path("data/endpoints.json")).unwrap()).unwrap()
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.report("status --json")).unwrap()
    }

    pub fn leader(&self, site: &str) -> String {
        let leader = eventually(|| self.status()["sites"][site]["leader"].clone(), Value::is_string);
        leader.as_str().unwrap().to_owned()
    }

    /// What a command prints, though it may fail, as `status` does while a site is down.
    pub fn report(&self, words: &str) -> String {
        String::from_utf8(self.command(words).output().unwrap().stdout).unwrap()
    }

    /// A node's entry in endpoints.json.
    pub fn node(&self, name: &str) -> Value {
        find_node(&self.endpoints(), name)
    }

    pub fn node_status(&self, name: &str) -> Value {
        find_node(&self.status(), name)
    }

    /// For a site, or for one node.
    pub fn dsn(&self, target: &str) -> String {
        let endpoints = self.endpoints();
        if let Some(dsn) = endpoints["sites"][target]["dsn"].as_str() {
            return dsn.into();
        }
        let login = self.dsn(target.rsplit_once('-').unwrap().0).split_once('@').unwrap().0.to_string();
        format!("{login}@127.0.0.1:{}/tidemark", self.node(target)["port"])
    }

    /// Sends one query string on a new connection. Gives the rows as `a|b` lines, or the SQLSTATE and message.
    pub fn try_sql(&self, target: &str, sql: &str) -> Result<String, String> {
        let sql = &as_migration(sql);
        let ask = async {
            let (client, connection) = tokio_postgres::connect(&self.dsn(target), NoTls).await?;
            tokio::spawn(connection);
            client.simple_query(sql).await
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let answer = runtime.block_on(async { tokio::time::timeout(PATIENCE, ask).await.expect("no answer") });
        let messages = answer.map_err(|error| match error.as_db_error() {
            Some(error) => format!("{}: {}", error.code().code(), error.message()),
            None => format!("{error:?}"),
        })?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
            }
            _ => None,
        });
        Ok(rows.collect::<Vec<_>>().join("\n"))
    }

    /// Repeats `sql` until it gives these rows, so it must be safe to repeat.
    #[track_caller]
    pub fn await_rows(&self, target: &str, sql: &str, expected: &str) {
        let _ = eventually(|| self.try_sql(target, sql), |answer| answer.as_deref() == Ok(expected));
    }

    /// Saves a row of [`NOTES`] that `target`'s site owns.
    #[track_caller]
    pub fn save_note(&self, target: &str, id: u32) {
        let owner = target.split('-').next().unwrap();
        self.await_rows(target, &format!("INSERT INTO notes VALUES ('{owner}', {id}, '') ON CONFLICT DO NOTHING"), "");
    }

    /// Waits until `target` shows exactly these of an owner's [`NOTES`].
    #[track_caller]
    pub fn await_notes(&self, target: &str, owner: &str, ids: &[u32]) {
        let expected: Vec<_> = ids.iter().map(u32::to_string).collect();
        self.await_rows(
            target,
            &format!("SELECT id FROM notes WHERE owner = '{owner}' ORDER BY id"),
            &expected.join("\n"),
        );
    }

    /// The command line of every process that names this cluster's folder.
    pub fn processes(&self) -> Vec<String> {
        let folder = self.path("data").display().to_string();
        let entries = std::fs::read_dir("/proc").unwrap().flatten();
        let lines = entries.filter_map(|entry| std::fs::read_to_string(entry.path().join("cmdline")).ok());
        lines.filter(|line| line.contains(&folder)).map(|line| line.replace('\0', " ")).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.command("down").output();
        if std::thread::panicking() {
            for log in std::fs::read_dir(self.path("data/logs")).into_iter().flatten().flatten() {
                let text = std::fs::read_to_string(log.path()).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {:?}\n{}", log.file_name(), lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        }
    }
}

/// Most tests look at whatever rows a site holds. So a file with several sites gets that scope, unless it speaks of one.
pub fn with_scope_held(file: &str) -> String {
    match file.split_once("[settings]") {
        _ if file.contains("scope") || !file.contains("links") => file.to_owned(),
        Some((before, after)) => format!("{before}[settings]\nscope = 'held'{after}"),
        None if file.contains("settings = {") => file.replace("settings = {", "settings = { scope = 'held',"),
        None => format!("settings.scope = 'held'\n{file}"),
    }
}

/// Under that scope, a transaction that drops a table or a column must first widen it.
pub fn as_migration(sql: &str) -> String {
    let drops = sql.contains("DROP ") && (sql.contains(" TABLE ") || sql.contains("DROP SCHEMA"));
    if drops { format!("SET LOCAL tidemark.scope = 'all'; {sql}") } else { sql.to_owned() }
}

/// The words that start or resume a [`Cluster`].
pub fn up() -> String {
    format!("up cluster.toml --schema schema.sql --detach --memory 32 --timeout 120 --stop-with {}", std::process::id())
}

/// Looks until what it sees will do, and returns that.
#[track_caller]
pub fn eventually<T: std::fmt::Debug>(mut look: impl FnMut() -> T, will_do: impl Fn(&T) -> bool) -> T {
    let start = Instant::now();
    loop {
        let seen = look();
        if will_do(&seen) {
            return seen;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting; last saw {seen:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn find_node(json: &Value, name: &str) -> Value {
    let nodes = json["sites"][name.rsplit_once('-').unwrap().0]["nodes"].as_array().unwrap();
    nodes.iter().find(|node| node["name"] == name).unwrap().clone()
}
