//! The page's buttons. Each runs `tidemark fault`, so the two cannot differ, and a node that a button starts is no
//! child of the page.

use anyhow::ensure;
use serde::Deserialize;
use tokio::process::Command;

use crate::local::Folder;
use crate::survey::Roster;

/// A target is a node or a site. Nothing here destroys data: there is no `wipe`.
#[derive(Deserialize)]
#[serde(tag = "fault", rename_all = "lowercase", deny_unknown_fields)]
pub enum Fault {
    Kill { target: String },
    Start { target: String },
    Pause { target: String },
    Resume { target: String },
    Cut { target: String },
    Slow { target: String, ms: u32 },
    Heal,
}

impl Fault {
    /// Returns the command that it ran.
    pub async fn inject(&self, folder: &Folder, roster: &Roster) -> anyhow::Result<String> {
        let known = |target: &String| roster.named(target).map(|_| target.clone());
        let words = match self {
            Self::Kill { target } => format!("kill {}", known(target)?),
            Self::Start { target } => format!("start {}", known(target)?),
            Self::Pause { target } => format!("pause {}", known(target)?),
            Self::Resume { target } => format!("resume {}", known(target)?),
            Self::Cut { target } => format!("partition {} rest", known(target)?),
            Self::Slow { target, ms } => format!("slow {} {ms}", known(target)?),
            Self::Heal => "heal".into(),
        };
        let mut command = Command::new(std::env::current_exe()?);
        let output = command.args(["fault", "--dir"]).arg(&folder.path).args(words.split(' ')).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(format!("tidemark fault {words}"))
    }
}
