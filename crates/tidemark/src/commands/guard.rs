//! `tidemark guard`, which `up` runs: stops a cluster when the process that it belongs to is gone.
//!
//! A process that is killed cannot clean up. A signal on the parent's death would not do either, because a node that
//! `fault start` brought back has another parent.

use std::time::Duration;

use crate::local::{Condition, FolderArgument, Process, stop_all};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    folder: FolderArgument,
    /// The process to outlive.
    #[arg(value_parser = parse_process)]
    owner: Process,
    /// The run to end. A later one in the same folder is not this guard's business.
    #[arg(value_parser = parse_process)]
    run: Process,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let folder = arguments.folder.open()?;
    while arguments.owner.condition() != Condition::Stopped {
        std::thread::sleep(Duration::from_millis(100));
    }
    let lock = folder.lock().ok();
    if !folder.state().is_ok_and(|state| state.run.is_some_and(|run| run != arguments.run)) {
        stop_all(&folder, lock.as_ref())?;
    }
    Ok(())
}

fn parse_process(text: &str) -> serde_json::Result<Process> {
    serde_json::from_str(text)
}
