//! Which cluster `status` and `page` look at: the one in a folder, or the nodes that a cluster file lists.

use std::path::PathBuf;

use tidemark_server::Secrets;

use crate::local::{Folder, FolderArgument};
use crate::source::Source;
use crate::survey::Roster;

#[derive(clap::Args)]
pub struct WatchedArguments {
    #[command(flatten)]
    folder: FolderArgument,

    /// Ask the nodes that this cluster file lists, in place of those in DIR. For real machines without TLS
    #[arg(long, value_name = "FILE", requires = "secrets")]
    cluster: Option<PathBuf>,

    /// The secrets file that goes with --cluster
    #[arg(long, value_name = "FILE", env = "TIDEMARK_SECRETS")]
    secrets: Option<PathBuf>,
}

pub struct Watched {
    pub roster: Roster,
    /// `None` if the nodes came from a cluster file.
    pub folder: Option<Folder>,
}

impl WatchedArguments {
    pub fn read(&self) -> anyhow::Result<Watched> {
        if let (Some(cluster), Some(secrets)) = (&self.cluster, &self.secrets) {
            let roster = Roster::new(Source::read(cluster)?.cluster()?, Secrets::load(secrets)?, None)?;
            return Ok(Watched { roster, folder: None });
        }
        let folder = self.folder.open()?;
        Ok(Watched { roster: folder.roster()?, folder: Some(folder) })
    }
}
