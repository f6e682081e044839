//! Starts a cluster, and stops it again unless it is let go.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tidemark_plan::Cluster;
use tidemark_server::{Authority, Secrets};
use tokio::signal::unix::{SignalKind, signal};

use crate::local::ports::{Reservation, check_free};
use crate::local::ready::wait_until_serving;
use crate::local::resolve::Wanted;
use crate::local::{Child, Folder, Lock, Process, Processes, stop_all, write_endpoints};
use crate::output::note;
use crate::source::Source;
use crate::sql::Connection;
use crate::survey::Roster;

pub struct Launch {
    pub dir: PathBuf,
    /// `None` for the folder's own, or else the freight cluster.
    pub cluster: Option<Source>,
    pub schema: Option<Source>,
    /// For each node.
    pub memory_mib: Option<u64>,
    /// A process that the cluster must not outlive, even once it is let go.
    pub owner_pid: Option<u32>,
    /// Whether a cluster that is resumed must have the ports that it had.
    pub keeps_ports: bool,
    /// A cluster that has had TLS keeps it.
    pub tls: bool,
    pub patience: Duration,
}

/// Dropping it stops the cluster. If this process is killed instead, its guard does.
pub struct Running {
    pub folder: Folder,
    pub roster: Roster,
    run: Process,
    nodes: Vec<Child>,
    /// The one that watches this process.
    guard: Option<Child>,
    /// Whether the folder had no data before, and nobody has been told of the cluster yet.
    is_blank: bool,
    is_let_go: bool,
}

impl Launch {
    /// Returns once every site serves, with the schema.
    pub async fn start(self) -> anyhow::Result<Running> {
        let (mut running, reservation) = self.start_nodes()?;
        wait_until_serving(&running.folder, &running.roster, &mut running.nodes, self.patience).await?;
        drop(reservation);
        if let Some(schema) = &self.schema {
            running.apply_once(schema).await?;
        }
        running.is_blank = false;
        write_endpoints(&running.folder, &running.folder.lock()?, &running.roster)?;
        Ok(running)
    }

    fn start_nodes(&self) -> anyhow::Result<(Running, Reservation)> {
        let owner =
            self.owner_pid.map(|pid| Process::with_pid(pid).with_context(|| format!("there is no process {pid}")));
        let (owner, run) = (owner.transpose()?, Process::current()?);
        let given = self.cluster.as_ref().map(Wanted::new).transpose()?;
        let folder = Folder::create(&self.dir)?;
        folder.check_local()?;
        // Declared first, so that on an error it is dropped last: it needs the lock.
        let mut running;
        let lock = folder.lock()?;
        ensure!(
            Processes::find(&folder).is_empty(),
            "the cluster in {folder} is already running; see it with `{}`, or stop it with `{}`",
            folder.command("status"),
            folder.command("down"),
        );
        let wanted = match given {
            Some(wanted) => wanted,
            None if folder.has_cluster() => Wanted::new(&Source::read(&folder.cluster_file())?)?.without_addresses(),
            None => Wanted::new(&Source::freight_cluster())?,
        };
        let (cluster, reservation) = wanted.resolve(&folder, self.keeps_ports)?;
        let roster = self.issue_credentials(&folder, cluster)?;
        roster.members.iter().try_for_each(check_free)?;

        let memory_mib = self.memory_mib.or(folder.state()?.memory_mib);
        let memory_mib = memory_mib.unwrap_or_else(|| default_memory_mib(roster.members.len()));
        let is_blank = !folder.has_cluster() && !folder.nodes().exists();
        folder.change_state(&lock, |state| (state.run, state.memory_mib) = (Some(run), Some(memory_mib)))?;
        running = Running { folder, roster, run, nodes: Vec::new(), guard: None, is_blank, is_let_go: false };
        running.spawn(&lock, owner, memory_mib)?;
        Ok((running, reservation))
    }

    /// Keeps the secrets and the authority that the folder has. The nodes' certificates are new at each start.
    fn issue_credentials(&self, folder: &Folder, cluster: Cluster) -> anyhow::Result<Roster> {
        let has_tls = self.tls || folder.authority_file().is_some();
        let authority = has_tls.then(|| Authority::load_or_generate(&folder.tls())).transpose()?;
        let roster = Roster::new(cluster, Secrets::load_or_generate(&folder.secrets_file())?, folder.authority_file())?;
        if let Some(authority) = authority {
            for member in &roster.members {
                authority.issue(&folder.tls().join(&member.name), &member.name, &member.hosts())?;
            }
        }
        Ok(roster)
    }
}

impl Running {
    /// Leaves the cluster running when this process exits.
    pub fn let_go(mut self) -> anyhow::Result<()> {
        self.guard.as_mut().map_or(Ok(()), Child::kill)?;
        self.is_let_go = true;
        Ok(())
    }

    /// Reports the nodes that stop, until another command takes the cluster down.
    pub async fn watch(&mut self) -> anyhow::Result<()> {
        let mut exits = signal(SignalKind::child())?;
        while self.folder.state()?.run == Some(self.run) {
            let _ = tokio::time::timeout(Duration::from_millis(200), exits.recv()).await;
            let count_before = self.nodes.len();
            self.nodes.retain_mut(|node| {
                let Some(status) = node.exit_status() else { return true };
                // One that a signal ended has no code, and did not fail.
                if status.code().is_some_and(|code| code != 0) {
                    note!("warning: {}", node.failure(status));
                }
                false
            });
            if self.nodes.len() < count_before {
                // `apply` may have added sites since the start.
                let lock = self.folder.lock()?;
                write_endpoints(&self.folder, &lock, &self.folder.roster()?)?;
            }
        }
        Ok(())
    }

    fn spawn(&mut self, lock: &Lock, owner: Option<Process>, memory_mib: u64) -> anyhow::Result<()> {
        let (folder, roster) = (&self.folder, &self.roster);
        folder.replace(lock, &folder.cluster_file(), &roster.cluster.to_toml())?;
        self.guard = Some(Child::guard(folder, lock, self.run, self.run)?);
        if let Some(owner) = owner {
            Child::guard(folder, lock, owner, self.run)?;
        }
        note!("Starting {} nodes at {} sites in {folder}.", roster.members.len(), roster.cluster.sites.len());
        for member in &roster.members {
            self.nodes.push(Child::node(folder, lock, &member.name, memory_mib)?);
        }
        Ok(())
    }

    async fn apply_once(&self, schema: &Source) -> anyhow::Result<()> {
        let checksum = crc32fast::hash(schema.text.as_bytes());
        match self.folder.state()?.schema {
            Some(applied) if applied == checksum => {}
            Some(_) => {
                note!("warning: the cluster has another schema, so {} is not run. Use psql to change it.", schema.name)
            }
            None if !self.is_blank && self.has_objects().await? => {
                note!(
                    "warning: the cluster already has a schema, so {} is not run. Use psql to change it.",
                    schema.name
                )
            }
            None => {
                let listed = self.roster.cluster.settings.admin_sites.first();
                let connection =
                    Connection::open(&self.roster.dsn(listed.unwrap_or(&self.roster.members[0].site))).await?;
                // An earlier `up` may have been killed between the commit and the note of it.
                let request_id = format!("tidemark up: schema {checksum:08x}");
                connection.apply(schema, &request_id).await.context("cannot apply the schema")?;
                self.folder.change_state(&self.folder.lock()?, |state| state.schema = Some(checksum))?;
            }
        }
        Ok(())
    }

    /// Whether any site has a table, a function, a role or the like, as after a restore.
    async fn has_objects(&self) -> anyhow::Result<bool> {
        for site in &self.roster.cluster.sites {
            let connection = Connection::open(&self.roster.dsn(&site.name)).await?;
            if connection.value("SET tidemark.max_lag = 0; SELECT count(*) FROM tidemark.schema_dump").await? != "0" {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn stop(&mut self) -> anyhow::Result<()> {
        let folder = &self.folder;
        let lock = folder.lock().ok();
        // After a `down`, the nodes may be those of a later `up`.
        if folder.state().is_ok_and(|state| state.run != Some(self.run)) && folder.has_cluster() {
            return Ok(());
        }
        stop_all(folder, lock.as_ref())?;
        // A first start that failed leaves nothing that would stand in the way of a corrected file.
        if self.is_blank {
            let _ = std::fs::remove_dir_all(folder.nodes());
            for file in [folder.cluster_file(), folder.state_file()] {
                let _ = std::fs::remove_file(file);
            }
        }
        Ok(())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if !self.is_let_go {
            self.stop().unwrap_or_else(|error| note!("error: {error:#}"));
            self.nodes.iter_mut().chain(&mut self.guard).for_each(|child| _ = child.exit_status());
        }
    }
}

/// Runs `work`, but drops it and fails on Ctrl-C or SIGTERM.
pub async fn until_interrupted<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        outcome = work => outcome,
        _ = interrupt.recv() => bail!(Interrupted),
        _ = terminate.recv() => bail!(Interrupted),
    }
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted; the nodes have been stopped")]
pub struct Interrupted;

/// A third of what the machine or its container has, so that clients and the page cache have room too.
fn default_memory_mib(node_count: usize) -> u64 {
    let number =
        |path: &str, word: usize| std::fs::read_to_string(path).ok()?.split_whitespace().nth(word)?.parse::<u64>().ok();
    let machine = number("/proc/meminfo", 1).map_or(4096, |kib| kib >> 10);
    let container = number("/sys/fs/cgroup/memory.max", 0).map_or(u64::MAX, |bytes| bytes >> 20);
    (machine.min(container) / 3 / node_count as u64).clamp(32, 4096)
}
