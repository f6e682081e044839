//! Starts, finds and stops the processes of a folder's cluster.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use rustix::process::Signal;
use serde_json::json;

use crate::local::{Condition, Folder, Lock, Process, wait_until_gone};
use crate::survey::{Member, Roster};

/// How long nodes may take to stop by themselves. Killing them then loses nothing, but makes their next start slower.
const STOP_PATIENCE: Duration = Duration::from_secs(14);

/// Set for a [`Child`].
const DETACH: &str = "TIDEMARK_DETACH";

/// Gives a [`Child`] a session of its own, so that Ctrl-C in some later command's terminal cannot reach it. A process group would
/// not do: if it is paused when its parent exits, the kernel sends it SIGHUP.
pub fn detach_if_child() {
    if std::env::var_os(DETACH).is_some() {
        // This fails only for the leader of a group, which no `Child` is.
        let _ = rustix::process::setsid();
    }
}

/// The nodes that run on a folder's data, by name.
pub struct Processes(BTreeMap<String, Process>);

impl Processes {
    pub fn find(folder: &Folder) -> Self {
        Self(Process::find(|arguments| node_name(folder, arguments)).into_iter().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, Process)> {
        self.0.iter().map(|(name, &process)| (name.as_str(), process))
    }

    pub fn of(&self, member: &Member) -> Option<Process> {
        self.0.get(&member.name).copied()
    }

    pub fn condition(&self, member: &Member) -> Condition {
        self.of(member).map_or(Condition::Stopped, Process::condition)
    }
}

/// A process that this command started. It may outlive the command.
pub struct Child {
    pub name: String,
    pub process: Process,
    handle: std::process::Child,
    log_file: PathBuf,
    /// Where its own part of the log begins.
    log_start: u64,
}

impl Child {
    pub fn node(folder: &Folder, _: &Lock, name: &str, memory_mib: u64) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").arg(folder.cluster_file()).args(["--name", name]);
        command.arg("--data-dir").arg(folder.nodes().join(name));
        command.arg("--secrets").arg(folder.secrets_file()).arg("--inject-faults").arg(folder.faults_file());
        command.args(["--memory-mib", &memory_mib.to_string()]);
        if folder.authority_file().is_some() {
            command.arg("--tls").arg(folder.tls().join(name));
        }
        Self::spawn(folder, name, command)
    }

    /// A process that stops the cluster when `owner` exits, however it does.
    pub fn guard(folder: &Folder, _: &Lock, owner: Process, run: Process) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["guard", "--dir"]).arg(&folder.path);
        command.args([serde_json::to_string(&owner)?, serde_json::to_string(&run)?]);
        Self::spawn(folder, "guard", command)
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.handle.try_wait().ok().flatten()
    }

    pub fn kill(&mut self) -> anyhow::Result<()> {
        self.handle.kill()?;
        Ok(self.handle.wait().map(drop)?)
    }

    /// Its last words.
    pub fn failure(&self, status: ExitStatus) -> anyhow::Error {
        let read = || -> std::io::Result<Vec<u8>> {
            let (mut file, mut bytes) = (File::open(&self.log_file)?, Vec::new());
            file.seek(SeekFrom::Start(self.log_start.max(file.metadata()?.len().saturating_sub(64 << 10))))?;
            file.read_to_end(&mut bytes).map(|_| bytes)
        };
        let text = String::from_utf8_lossy(&read().unwrap_or_default()).into_owned();
        let is_backtrace =
            |line: &str| ["  ", "stack backtrace:", "note: "].iter().any(|start| line.starts_with(start));
        let lines: Vec<_> = text.lines().filter(|line| !is_backtrace(line)).collect();
        let last = lines[lines.len().saturating_sub(5)..].join("\n  ");
        anyhow!("{} stopped ({status}). {} ends with:\n  {last}", self.name, self.log_file.display())
    }

    fn spawn(folder: &Folder, name: &str, mut command: Command) -> anyhow::Result<Self> {
        let log_file = folder.log_file(name);
        let mut start = || {
            std::fs::create_dir_all(log_file.parent().expect("logs have a folder"))?;
            let log = File::options().create(true).append(true).open(&log_file)?;
            let log_start = log.metadata()?.len();
            let handle = command.env(DETACH, "1").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
            let process = Process::with_pid(handle.id()).context("it is not in /proc")?;
            process.wait_until_findable();
            process.wait_until_detached();
            anyhow::Ok(Self { name: name.into(), process, handle, log_file: log_file.clone(), log_start })
        };
        start().with_context(|| format!("cannot start {name}"))
    }
}

/// Stops every node, any other guard and the demo's page, even if the folder has been deleted. Returns how many nodes ran.
pub fn stop_all(folder: &Folder, lock: Option<&Lock>) -> anyhow::Result<usize> {
    let nodes: Vec<_> =
        Process::find(|arguments| node_name(folder, arguments)).into_iter().map(|(_, node)| node).collect();
    for node in &nodes {
        node.signal(Signal::TERM)?;
        node.signal(Signal::CONT)?;
    }
    wait_until_gone(&nodes, STOP_PATIENCE);
    let others =
        Process::find(|arguments| (is_guard(folder, arguments) || is_companion(folder, arguments)).then_some(()));
    let others = others.into_iter().map(|((), other)| other).filter(|other| other.pid != std::process::id());
    let all: Vec<_> = nodes.iter().copied().chain(others).collect();
    all.iter().try_for_each(|process| process.signal(Signal::KILL))?;
    ensure!(wait_until_gone(&all, 6 * STOP_PATIENCE), "some nodes outlive SIGKILL; see whether a disk hangs");
    if let Some(lock) = lock.filter(|_| folder.has_cluster()) {
        folder.change_state(lock, |state| state.run = None)?;
        if folder.endpoints_file().exists() {
            write_endpoints(folder, lock, &folder.roster()?)?;
        }
    }
    Ok(nodes.len())
}

pub fn write_endpoints(folder: &Folder, lock: &Lock, roster: &Roster) -> anyhow::Result<()> {
    let processes = Processes::find(folder);
    let sites = roster.endpoints(|member, node| {
        node["pid"] = json!(processes.of(member).map(|process| process.pid));
        node["data_dir"] = json!(folder.nodes().join(&member.name).to_string_lossy());
        node["log"] = json!(folder.log_file(&member.name).to_string_lossy());
    });
    let endpoints = json!({ "sites": sites, "cluster_file": folder.cluster_file().to_string_lossy() });
    folder.replace(lock, &folder.endpoints_file(), &format!("{endpoints:#}\n"))
}

fn node_name(folder: &Folder, arguments: &[OsString]) -> Option<String> {
    let ("node", options) = (arguments.first()?.to_str()?, &arguments[1..]) else { return None };
    let data_dir = Path::new(&options.windows(2).find(|pair| pair[0] == "--data-dir")?[1]);
    Some(data_dir.file_name().filter(|_| data_dir.parent() == Some(&folder.nodes()))?.to_str()?.into())
}

fn is_guard(folder: &Folder, arguments: &[OsString]) -> bool {
    matches!(arguments, [command, flag, path, ..] if command == "guard" && flag == "--dir" && *path == folder.path)
}

/// The live page or the demo's load.
fn is_companion(folder: &Folder, arguments: &[OsString]) -> bool {
    matches!(arguments, [command, _, path, flag, ..] if (command == "page" || command == "demo") && *path == folder.path && flag == "--until-down")
}
