//! One node: drives the core with real sockets, disks and time.

mod admin;
mod arguments;
mod faults;
mod secrets;

pub use admin::{AdminClient, DiskStatus, NodeStatus, PeerStatus};
pub use arguments::{LogFormat, NodeArguments};
pub use faults::{Cut, Faults};
pub use secrets::Secrets;

/// Runs one node until it is told to stop. It makes its own threads and sets up logging: call it outside any runtime.
pub fn run(arguments: NodeArguments) -> anyhow::Result<()> {
    anyhow::bail!("{} cannot run yet", arguments.name)
}
