//! A Tidemark cluster in a temporary folder, driven through the command line of any build.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use tidemark_harness::{Address, Endpoints, Login, Topology};

use crate::script::Dialect;
use crate::wire::Connection;

/// Long enough to tell a cluster that is stuck from a machine that is busy.
pub const RECOVERY_TIME_MAX: Duration = Duration::from_secs(60);

/// Whom a client logs in as. Only for a role in the catalog does each transaction also check its rights.
#[derive(Clone, Copy)]
pub enum User {
    Administrator,
    Writer,
}

const WRITER: &str = "desk";

pub struct Cluster {
    pub topology: Topology,
    pub nodes: Vec<Node>,
    program: PathBuf,
    folder: TempDir,
    started: Instant,
    writer_password: String,
}

pub struct Node {
    pub name: String,
    pub site: String,
    address: Address,
    login: Login,
}

impl Cluster {
    pub fn start(program: &Path, cluster_file: &str, schema: &str, memory_mib: u64) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("tidemark-replay-").tempdir()?;
        std::fs::write(folder.path().join("cluster.toml"), cluster_file)?;
        let writer_password = format!("{:032x}", rand::random::<u128>());
        let role = format!("CREATE ROLE {WRITER} LOGIN PASSWORD '{writer_password}' IN ROLE tidemark_writer;\n");
        std::fs::write(folder.path().join("schema.sql"), role + schema)?;
        let (topology, program) = (Topology::parse(cluster_file)?, std::path::absolute(program)?);
        let mut cluster =
            Self { topology, nodes: Vec::new(), program, folder, started: Instant::now(), writer_password };
        let process = std::process::id();
        cluster.run(&format!(
            "up cluster.toml --schema schema.sql --memory {memory_mib} --detach --stop-with {process}"
        ))?;
        let endpoints = Endpoints::read(&cluster.folder.path().join("data/endpoints.json"))?;
        for (site, endpoint) in &endpoints.sites {
            let login = endpoints.direct(site)?.login;
            cluster.nodes.extend(endpoint.nodes.iter().map(|node| Node {
                name: node.name.clone(),
                site: site.clone(),
                address: node.address.clone(),
                login: login.clone(),
            }));
        }
        Ok(cluster)
    }

    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn nodes_of(&self, site: &str) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.site == site).collect()
    }

    pub fn connect(&self, node: &Node, user: User, timeout: Duration) -> std::io::Result<Connection> {
        let login = match user {
            User::Administrator => node.login.clone(),
            User::Writer => Login { user: WRITER.into(), password: self.writer_password.clone(), ..node.login.clone() },
        };
        Connection::open(&node.address, &login, Dialect::Tidemark, timeout)
    }

    /// Runs `tidemark WORDS` on this cluster.
    pub fn run(&self, words: &str) -> Result<()> {
        let output = self.command(words)?;
        ensure!(output.status.success(), "`tidemark {words}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    pub fn leader(&self, site: &str) -> Result<Option<String>> {
        Ok(self.status()?["sites"][site]["leader"].as_str().map(str::to_owned))
    }

    /// Says which sites have a late lane, so that a run shows whether it tested any.
    pub fn describe_lanes(&self) -> Result<String> {
        let sites = self.late_lanes()?;
        Ok(if sites.is_empty() { "no late lanes".into() } else { format!("late lanes at {}", sites.join(", ")) })
    }

    pub fn await_late_lane(&self) -> Result<()> {
        let began = Instant::now();
        while self.late_lanes()?.is_empty() {
            ensure!(began.elapsed() < RECOVERY_TIME_MAX, "no site has chosen a late lane");
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// A few words on each site that has one.
    fn late_lanes(&self) -> Result<Vec<String>> {
        let status = self.status()?;
        let describe = |site: &String| {
            let mut lanes = status["sites"][site]["nodes"].as_array()?.iter().map(|node| &node["lanes"]);
            let tables = lanes.find(|lanes| lanes["has_late_lane"] == true)?["late_tables"].as_array()?;
            let summaries = tables.iter().filter(|table| table["has_summary"] == true).count();
            Some(format!("{site} ({} tables, {summaries} with summaries)", tables.len()))
        };
        Ok(self.topology.sites.iter().filter_map(describe).collect())
    }

    /// Waits until every site has a leader, and every node votes and serves.
    pub fn await_recovery(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            let status = self.status()?;
            let is_back = |node: &&Node| {
                let site = &status["sites"][&node.site];
                let is_it = |one: &Value| one["name"] == *node.name && one["voter"] == true && one["serving"] == true;
                site["leader"].is_string() && site["nodes"].as_array().is_some_and(|nodes| nodes.iter().any(is_it))
            };
            let Some(node) = self.nodes.iter().find(|node| !is_back(node)) else { return Ok(()) };
            ensure!(began.elapsed() < RECOVERY_TIME_MAX, "with no fault in force, {} does not serve", node.name);
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// The first line of each log that tells of a panic.
    pub fn panics(&self) -> Result<Vec<String>> {
        let mut panics = Vec::new();
        for node in &self.nodes {
            let log = std::fs::read(self.folder.path().join(format!("data/logs/{}.log", node.name)))?;
            let log = String::from_utf8_lossy(&log);
            panics.extend(
                log.lines().find(|line| line.contains("panicked")).map(|line| format!("{}: {line}", node.name)),
            );
        }
        Ok(panics)
    }

    /// Leaves the nodes' logs and data behind when the cluster is dropped, and returns where.
    pub fn keep_folder(&mut self) -> PathBuf {
        self.folder.disable_cleanup(true);
        self.folder.path().into()
    }

    fn status(&self) -> Result<Value> {
        serde_json::from_slice(&self.command("status --json")?.stdout).context("`tidemark status --json` gave no JSON")
    }

    fn command(&self, words: &str) -> Result<Output> {
        let mut command = Command::new(&self.program);
        command.args(words.split(' ')).args(["--dir", "data"]).current_dir(self.folder.path());
        command.output().with_context(|| format!("cannot run {}", self.program.display()))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.run("down");
    }
}
