//! `tidemark down`

use crate::local::{FolderArgument, stop_all};
use crate::output::say;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    folder: FolderArgument,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let folder = arguments.folder.open()?;
    folder.check_local()?;
    match stop_all(&folder, folder.lock().ok().as_ref())? {
        0 if !folder.path.exists() => anyhow::bail!("there is no folder {folder}; give the --dir that `up` was given"),
        0 => say!("Nothing is running in {folder}."),
        count if !folder.has_cluster() => say!("Stopped {count} nodes."),
        count => say!("Stopped {count} nodes. Resume with `{}`.", folder.command("up")),
    }
    Ok(())
}
