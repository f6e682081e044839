//! PostgreSQL 15 and its client programs, to compare with and to dump from.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

pub const PROGRAMS: &str = "/usr/lib/postgresql/15/bin";

/// All that it prints for one command.
pub fn psql(dsn: &str, command: &str) -> String {
    let output = Command::new(format!("{PROGRAMS}/psql")).args(["-X", dsn, "-c", command]).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// A PostgreSQL that listens only on a socket in its folder.
pub struct Postgres(PathBuf);

impl Postgres {
    pub fn start() -> Self {
        let server = Self(tempfile::tempdir().unwrap().keep());
        if is_root() {
            assert!(Command::new("chown").arg("postgres").arg(&server.0).status().unwrap().success());
        }
        assert!(server.run("initdb", &["-U", "tidemark", "-A", "trust", "--no-sync", "--locale=C", "-E", "UTF8"]));
        let options =
            format!("-k {} -c listen_addresses= -c fsync=off -c wal_retrieve_retry_interval=500", server.0.display());
        assert!(server.run("pg_ctl", &["-l", "log", "-o", &options, "start"]));
        server
    }

    pub fn dsn(&self) -> String {
        format!("host={} user=tidemark dbname=postgres", self.0.display())
    }

    pub fn log(&self) -> String {
        std::fs::read_to_string(self.0.join("log")).unwrap()
    }

    fn run(&self, program: &str, arguments: &[&str]) -> bool {
        // PostgreSQL refuses to run as root.
        let prefix: &[&str] = if is_root() { &["/usr/sbin/runuser", "-u", "postgres", "--"] } else { &[] };
        let mut command = Command::new("env");
        command.args(prefix).arg(format!("{PROGRAMS}/{program}")).args(["-D", "data"]).args(arguments);
        command.current_dir(&self.0).output().unwrap().status.success()
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.run("pg_ctl", &["-m", "immediate", "stop"]);
        let _ = std::fs::remove_dir_all(&self.0);
    }
}

fn is_root() -> bool {
    std::fs::metadata("/proc/self").unwrap().uid() == 0
}
