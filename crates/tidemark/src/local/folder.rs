//! The folder that `up` keeps a cluster in.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidemark_harness::{Endpoints, Topology};
use tidemark_server::{AUTHORITY_FILE, Secrets, is_loopback, private_files};

use crate::local::Process;
use crate::output::program;
use crate::source::Source;
use crate::survey::{Member, Roster};

#[derive(clap::Args)]
pub struct FolderArgument {
    /// The folder that holds the cluster's data, logs and endpoints.json
    #[arg(long, value_name = "DIR", default_value = "tidemark-data", env = "TIDEMARK_DIR", global = true)]
    pub dir: PathBuf,
}

#[derive(Clone)]
pub struct Folder {
    /// Absolute and without links, because nodes are recognised by it.
    pub path: PathBuf,
    /// As the user gave it.
    given: PathBuf,
}

/// While it is held, no other command starts, stops or signals this cluster's nodes, or writes its files.
pub struct Lock {
    _file: File,
}

/// What one command must tell the next.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    /// The `up` that started the cluster, until `down`. It may have exited: this only tells one run from another.
    pub run: Option<Process>,
    pub memory_mib: Option<u64>,
    /// The checksum of the schema file that has been applied.
    pub schema: Option<u32>,
    /// Whether this is the operator's folder that `deploy` wrote, and the nodes are on machines of their own.
    pub is_deployed: bool,
}

impl FolderArgument {
    pub fn open(&self) -> anyhow::Result<Folder> {
        Folder::at(&self.dir)
    }
}

impl Folder {
    /// The folder need not exist.
    pub fn at(given: &Path) -> anyhow::Result<Self> {
        let path = given.canonicalize().or_else(|_| std::path::absolute(given));
        Ok(Self { path: path.with_context(|| format!("cannot find {}", given.display()))?, given: given.into() })
    }

    pub fn create(given: &Path) -> anyhow::Result<Self> {
        std::fs::create_dir_all(given).with_context(|| format!("cannot make the folder {}", given.display()))?;
        Self::at(given)
    }

    /// The cluster file with every address, and the order, filled in.
    pub fn cluster_file(&self) -> PathBuf {
        self.path.join("resolved-cluster.toml")
    }

    pub fn secrets_file(&self) -> PathBuf {
        self.path.join("secrets.toml")
    }

    /// Holds the authority, and a folder for each node.
    pub fn tls(&self) -> PathBuf {
        self.path.join("tls")
    }

    /// `None` for a cluster without TLS.
    pub fn authority_file(&self) -> Option<PathBuf> {
        Some(self.tls().join(AUTHORITY_FILE)).filter(|file| file.exists())
    }

    pub fn check_local(&self) -> anyhow::Result<()> {
        let advice = "start, stop and signal them there, as with `systemctl`";
        ensure!(!self.state()?.is_deployed, "the nodes of {self} are on machines of their own; {advice}");
        Ok(())
    }

    pub fn faults_file(&self) -> PathBuf {
        self.path.join("faults.json")
    }

    pub fn endpoints_file(&self) -> PathBuf {
        self.path.join("endpoints.json")
    }

    pub fn state_file(&self) -> PathBuf {
        self.path.join("state.json")
    }

    /// Holds each node's `data_dir`, by name.
    pub fn nodes(&self) -> PathBuf {
        self.path.join("nodes")
    }

    pub fn log_file(&self, name: &str) -> PathBuf {
        self.path.join("logs").join(format!("{name}.log"))
    }

    /// A command for this folder that the user can paste.
    pub fn command(&self, words: &str) -> String {
        format!("{} {words} --dir {self}", program())
    }

    pub fn has_cluster(&self) -> bool {
        self.cluster_file().exists()
    }

    pub fn roster(&self) -> anyhow::Result<Roster> {
        ensure!(self.has_cluster(), "there is no cluster in {self}; give --dir, or start one: {}", self.command("up"));
        let cluster = Source::read(&self.cluster_file())?.cluster()?;
        let roster = Roster::new(cluster, Secrets::load(&self.secrets_file())?, self.authority_file())?;
        let is_local = |member: &Member| member.addresses.all().into_iter().all(is_loopback);
        ensure!(
            roster.authority_file.is_some() || (!self.state()?.is_deployed && roster.members.iter().all(is_local)),
            "{self} lacks tls/{AUTHORITY_FILE}, so passwords and tokens would be sent unencrypted; copy it from the \
             folder that `deploy` wrote"
        );
        Ok(roster)
    }

    /// The folder of an earlier release has none.
    pub fn cluster_id(&self) -> anyhow::Result<Option<String>> {
        Ok(Source::read(&self.cluster_file())?.cluster()?.id)
    }

    pub fn endpoints(&self) -> anyhow::Result<Endpoints> {
        Endpoints::read(&self.endpoints_file())
    }

    pub fn topology(&self) -> anyhow::Result<Topology> {
        Topology::parse(&Source::read(&self.cluster_file())?.text)
    }

    /// Waits for the lock.
    pub fn lock(&self) -> anyhow::Result<Lock> {
        let locked = File::open(&self.path).and_then(|file| file.lock().map(|()| Lock { _file: file }));
        locked.with_context(|| format!("cannot lock {self}"))
    }

    pub fn state(&self) -> anyhow::Result<State> {
        let read = || match std::fs::read(self.state_file()) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(State::default()),
            text => Ok(serde_json::from_slice(&text?)?),
        };
        read().with_context(|| format!("cannot read {}", self.state_file().display()))
    }

    pub fn change_state(&self, lock: &Lock, change: impl FnOnce(&mut State)) -> anyhow::Result<()> {
        let mut state = self.state()?;
        change(&mut state);
        self.replace(lock, &self.state_file(), &serde_json::to_string_pretty(&state)?)
    }

    /// A reader sees the old file or the new, also after a power cut. Only its owner may read it.
    pub fn replace(&self, _: &Lock, path: &Path, text: &str) -> anyhow::Result<()> {
        private_files::replace(path, text)
    }
}

impl std::fmt::Display for Folder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.given.display().fmt(formatter)
    }
}
