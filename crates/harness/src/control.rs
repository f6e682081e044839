//! Drives a cluster on this machine through the `tidemark` command line, by running this very program again.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use crate::Endpoints;

/// The cluster that `tidemark up` keeps in a folder.
#[derive(Clone)]
pub struct Control {
    pub dir: PathBuf,
}

/// A cluster in a temporary folder. Call [`Self::stop`] whatever happens, even if it never started.
pub struct TemporaryCluster {
    folder: TempDir,
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

impl Control {
    pub fn endpoints_file(&self) -> PathBuf {
        self.dir.join("endpoints.json")
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.dir.join("resolved-cluster.toml")
    }

    pub fn endpoints(&self) -> Result<Endpoints> {
        Endpoints::read(&self.endpoints_file())
    }

    /// Returns once the fault is in force.
    pub async fn fault(&self, arguments: &[String]) -> Result<()> {
        run(self.command("fault")?.args(arguments)).await.map(drop)
    }

    /// Returns once the cluster goes by `file`, and fails if that takes longer than `seconds`.
    pub async fn apply(&self, file: &Path, seconds: u64) -> Result<()> {
        run(self.command("apply")?.arg(file).args(["--timeout", &seconds.to_string()])).await.map(drop)
    }

    pub async fn status(&self) -> Result<Value> {
        // It fails while a site is down, but reports all the same.
        let output = self.command("status")?.arg("--json").output().await?;
        let said = || format!("`tidemark status` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        serde_json::from_slice(&output.stdout).with_context(said)
    }

    /// The name of the node that leads a site now.
    pub async fn leader(&self, site: &str) -> Result<String> {
        let status = self.status().await?;
        Ok(status["sites"][site]["leader"].as_str().with_context(|| format!("{site} has no leader"))?.to_owned())
    }

    pub async fn plan(&self) -> Result<Value> {
        Self::plan_of(&self.cluster_file()).await
    }

    pub async fn plan_of(file: &Path) -> Result<Value> {
        Ok(serde_json::from_slice(&run(program()?.arg("plan").arg(file).arg("--json")).await?)?)
    }

    fn command(&self, name: &str) -> Result<Command> {
        let mut command = program()?;
        command.arg(name).arg("--dir").arg(&self.dir);
        Ok(command)
    }
}

impl TemporaryCluster {
    pub fn new(cluster_text: &str) -> Result<Self> {
        let cluster = Self { folder: tempfile::Builder::new().prefix("tidemark-").tempdir()? };
        std::fs::write(cluster.cluster_file(), cluster_text)?;
        Ok(cluster)
    }

    fn cluster_file(&self) -> PathBuf {
        self.folder.path().join("cluster.toml")
    }

    pub fn control(&self) -> Control {
        Control { dir: self.folder.path().join("cluster") }
    }

    /// Returns once every site serves. The nodes stop when this process does, even if it is killed.
    pub async fn start(&self) -> Result<()> {
        self.start_with(&[]).await
    }

    /// The same, with more flags for `tidemark up`.
    pub async fn start_with(&self, more: &[&str]) -> Result<()> {
        let flags = ["--detach", "--stop-with", &std::process::id().to_string()];
        run(self.control().command("up")?.arg(self.cluster_file()).args(flags).args(more)).await.map(drop)
    }

    /// Stops the nodes and deletes the folder. If they cannot be stopped it stays, since it tells which they are.
    pub async fn stop(self) -> Result<()> {
        let stopped = self.down().await;
        if stopped.is_err() {
            let _ = self.folder.keep();
        }
        stopped
    }

    /// Stops the nodes, and returns the folder with their logs and data.
    pub async fn stop_and_keep(self) -> Result<PathBuf> {
        let (stopped, dir) = (self.down().await, self.control().dir);
        let _ = self.folder.keep();
        stopped.map(|()| dir)
    }

    async fn down(&self) -> Result<()> {
        if self.control().dir.exists() {
            run(&mut self.control().command("down")?).await?;
        }
        Ok(())
    }
}

/// Waits for Ctrl-C, SIGTERM or a hang-up, and returns it as an error.
pub async fn interrupted<T>() -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // Listening for a hang-up would undo what `nohup` has arranged.
    let mut hangup = (!is_ignored(SignalKind::hangup())).then(|| signal(SignalKind::hangup())).transpose()?;
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        Some(()) = async { hangup.as_mut()?.recv().await } => {}
    }
    Err(Interrupted.into())
}

fn is_ignored(signal: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal.as_raw_value() - 1) & 1 == 1)
}

/// In a process group of its own, so that a second Ctrl-C cannot stop the cleaning up.
fn program() -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
    Ok(command)
}

async fn run(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().await?;
    let words: Vec<_> = command.as_std().get_args().map(|word| word.to_string_lossy()).collect();
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`tidemark {}` failed: {}", words.join(" "), said.trim());
    Ok(output.stdout)
}
