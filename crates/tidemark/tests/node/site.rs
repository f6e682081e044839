//! One site of `tidemark node` processes, started as an operator would on real machines.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidemark_core::Role;
use tidemark_server::{AdminClient, NodeStatus, Secrets};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// Only to end a test that would hang.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Site {
    folder: TempDir,
    host: Ipv4Addr,
    first_port: u16,
    pub secrets: Secrets,
    /// For `LD_PRELOAD`, in the nodes that are started from now on.
    pub preloaded_library: Option<PathBuf>,
    processes: Vec<Option<Child>>,
}

impl Site {
    /// Site A, with no node running.
    pub fn new(nodes: usize) -> Self {
        // A loopback address for each test process, and ports below the ephemeral ones: nobody else will take them.
        static NEXT_PORT: AtomicU16 = AtomicU16::new(21_000);
        let site = Self {
            folder: tempfile::tempdir().unwrap(),
            host: Ipv4Addr::from(0x7f40_0000 | std::process::id()),
            first_port: NEXT_PORT.fetch_add(nodes as u16, Ordering::Relaxed),
            secrets: Secrets::generate(),
            preloaded_library: None,
            processes: (0..nodes).map(|_| None).collect(),
        };
        let addresses: Vec<_> = (0..nodes).map(|node| site.client_address(node)).collect();
        fs::write(site.path("cluster.toml"), format!("[sites]\nA = {addresses:?}\n")).unwrap();
        site.secrets.save(&site.path("secrets.toml")).unwrap();
        site
    }

    /// A site that serves, with an empty table `items`.
    pub async fn serving(nodes: usize, flags: &[&str]) -> Self {
        let mut site = Self::new(nodes);
        (0..nodes).for_each(|node| site.start(node, flags));
        site.leader().await;
        site.write(0, "CREATE TABLE items (owner text, id integer, body text, PRIMARY KEY (owner, id))").await;
        site
    }

    /// Three nodes with 40 rows, which a new member could get only from a snapshot. The flags must keep the logs short.
    pub async fn with_trimmed_logs(flags: &[&str]) -> Self {
        let site = Self::serving(3, flags).await;
        site.insert(0, 0..40, 100_000).await;
        for node in 0..3 {
            site.status_when(node, |status| status.core.log_first > 2).await;
        }
        site
    }

    pub fn name(node: usize) -> String {
        format!("A-{}", node + 1)
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.path(&Self::name(node))
    }

    pub fn client_address(&self, node: usize) -> String {
        format!("{}:{}", self.host, self.first_port + node as u16)
    }

    pub fn admin_address(&self, node: usize) -> String {
        format!("{}:{}", self.host, self.first_port + 2000 + node as u16)
    }

    pub fn admin_with(&self, node: usize, token: &str) -> AdminClient {
        AdminClient::new(self.admin_address(node), token).with_timeout(PATIENCE)
    }

    pub fn admin(&self, node: usize) -> AdminClient {
        self.admin_with(node, &self.secrets.admin_token).with_fault_token(&self.secrets.fault_token)
    }

    /// All that the node has logged since the test last started it.
    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.path(&format!("{node}.log"))).unwrap_or_default()
    }

    pub fn start(&mut self, node: usize, flags: &[&str]) {
        let name = Self::name(node);
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
        // A test of stalls may pause it, and the kernel hangs up a whole process group that is orphaned while it has a paused member.
        if flags.contains(&"--stall-ms") {
            command.process_group(0);
        }
        let child = command
            .current_dir(self.folder.path())
            .args(["node", "cluster.toml", "--name", &name, "--data-dir", &name, "--secrets", "secrets.toml"])
            .args(["--memory-mib", "64", "--client-threads", "1"])
            .args(flags)
            .env_remove("RUST_LOG")
            .envs(self.preloaded_library.iter().map(|library| ("LD_PRELOAD", library)))
            .env("TIDEMARK_DISK_FAULTS", self.path(&format!("{node}.disk-faults")))
            .stderr(File::create(self.path(&format!("{node}.log"))).unwrap())
            .spawn();
        assert!(self.processes[node].replace(child.unwrap()).is_none());
    }

    /// Begins or ends one of the faults that the store's `injected` module lists.
    #[cfg(debug_assertions)]
    pub fn set_disk_fault(&self, node: usize, fault: &str, is_in_force: bool) {
        let folder = self.path(&format!("{node}.disk-faults"));
        fs::create_dir_all(&folder).unwrap();
        if is_in_force { fs::write(folder.join(fault), "") } else { fs::remove_file(folder.join(fault)) }.unwrap();
    }

    pub async fn logs(&self, node: usize, words: &str) {
        eventually(words, async || self.log(node).contains(words).then_some(())).await;
    }

    pub async fn stop(&mut self, node: usize, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(self.processes[node].as_ref().unwrap()), signal).unwrap();
        self.exit_of(node).await
    }

    pub async fn exit_of(&mut self, node: usize) -> ExitStatus {
        let status = eventually("an exit", async || self.processes[node].as_mut()?.try_wait().unwrap()).await;
        self.processes[node] = None;
        status
    }

    pub async fn status_when(&self, node: usize, holds: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        eventually("the node's status", async || self.admin(node).status().await.ok().filter(&holds)).await
    }

    /// Waits until every running node votes and serves, and one of them leads.
    pub async fn leader(&self) -> usize {
        let find = async || {
            let mut leader = None;
            for node in (0..self.processes.len()).filter(|&node| self.processes[node].is_some()) {
                let status = self.status_when(node, |status| status.core.serving && status.core.voter).await;
                leader = leader.or((status.core.role == Role::Leader).then_some(node));
            }
            leader
        };
        eventually("a leader", find).await
    }

    /// The first column of the last row, if there is one.
    pub async fn query(&self, node: usize, sql: &str) -> Result<Option<String>, tokio_postgres::Error> {
        let messages = self.connect(node).await?.simple_query(sql).await?;
        Ok(messages.iter().rev().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
            _ => None,
        }))
    }

    /// Returns once `sql` has been acknowledged, and has taken effect once.
    pub async fn write(&self, node: usize, sql: &str) {
        let began = Instant::now();
        let request = format!("SET tidemark.request_id = '{}'; {sql}", crc32fast::hash(sql.as_bytes()));
        let attempt = async || self.connect(node).await?.batch_execute(&request).await;
        while let Err(error) = attempt().await {
            assert!(began.elapsed() < PATIENCE, "the write keeps failing: {error:?}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// Adds a row of `bytes` bytes for each id, in a transaction each.
    pub async fn insert(&self, node: usize, ids: std::ops::Range<u32>, bytes: usize) {
        for id in ids {
            self.write(node, &format!("INSERT INTO items VALUES ('A', {id}, '{}')", "x".repeat(bytes))).await;
        }
    }

    /// The number of rows, as the node itself sees them at the site's present.
    pub async fn count(&self, node: usize) -> u32 {
        let sql = "SET tidemark.max_lag = '0'; SELECT count(body) FROM items";
        eventually("an answer", async || self.query(node, sql).await.ok()?).await.parse().unwrap()
    }

    pub fn url(&self, node: usize) -> String {
        let Secrets { client_user, client_password, .. } = &self.secrets;
        format!("postgresql://{client_user}:{client_password}@{}/tidemark", self.client_address(node))
    }

    pub async fn connect(&self, node: usize) -> Result<Client, tokio_postgres::Error> {
        let (client, connection) = tokio_postgres::connect(&self.url(node), NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for child in self.processes.iter_mut().flatten() {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if std::thread::panicking() {
            (0..self.processes.len()).for_each(|node| eprintln!("--- {}\n{}", Self::name(node), self.log(node)));
        }
    }
}

pub async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
