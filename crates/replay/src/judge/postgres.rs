//! A PostgreSQL 15 server of the test's own, in a temporary folder.

use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tidemark_harness::{Address, Login};

use crate::script::Dialect;
use crate::wire::Connection;

const PROGRAMS: &str = "/usr/lib/postgresql/15/bin";

pub struct Postgres {
    folder: TempDir,
    address: Address,
    password: String,
    /// PostgreSQL refuses to run as root, so root runs it as the user `postgres`.
    is_root: bool,
}

impl Postgres {
    pub fn start() -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let password = format!("{:032x}", rand::random::<u128>());
        std::fs::write(folder.path().join("password"), &password)?;
        let is_root = folder.path().metadata()?.uid() == 0;
        if is_root {
            let status = Command::new("chown").args(["-R", "postgres"]).arg(folder.path()).status()?;
            ensure!(status.success(), "there is no user `postgres`: apt-get install postgresql-15");
        }
        // At a loopback address of this process's own, nobody takes the port between now and the start.
        let host = std::net::Ipv4Addr::from(0x7f40_0000 | std::process::id()).to_string();
        let port = TcpListener::bind((host.as_str(), 0))?.local_addr()?.port();
        let options = format!("-F -h {host} -p {port} -k '' -c timezone=UTC -c jit=off -c log_min_messages=fatal");
        let server = Self { folder, address: Address { host, port }, password, is_root };
        let initialise = "-D data -U postgres -A scram-sha-256 --pwfile password --no-sync --locale=C -E UTF8";
        server.run("initdb", initialise.split(' '))?;
        server.run("pg_ctl", ["-D", "data", "-l", "log", "-o", &options, "start"])?;
        Ok(server)
    }

    pub fn connect(&self) -> Result<Connection> {
        let (user, database) = ("postgres".into(), "postgres".into());
        let login =
            Login { user, database, password: self.password.clone(), authority: None, identity: None, options: None };
        Ok(Connection::open(&self.address, &login, Dialect::PostgreSql, Duration::from_secs(600))?)
    }

    fn run<'a>(&self, name: &str, arguments: impl IntoIterator<Item = &'a str>) -> Result<()> {
        let program = Path::new(PROGRAMS).join(name);
        let mut command = Command::new(if self.is_root { Path::new("/usr/sbin/runuser") } else { &program });
        if self.is_root {
            command.args(["-u", "postgres", "--"]).arg(&program);
        }
        let output = command.args(arguments).current_dir(self.folder.path()).env_remove("PGPORT").output();
        let output = output.context("PostgreSQL 15 is needed: apt-get install postgresql-15")?;
        ensure!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let _ = self.run("pg_ctl", ["-D", "data", "-m", "immediate", "stop"]);
    }
}
