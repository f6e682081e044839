//! One node: drives the core with real sockets, disks and time.
//!
//! | thread | its work |
//! | --- | --- |
//! | `core` | Owns the [`tidemark_core::Node`] and the sockets to its peers. Waits for nothing but input. |
//! | `log` | Writes and syncs the Raft log, one sync for all that has piled up. |
//! | `apply` | Writes committed batches, publishes views, and then gives clients their outcomes. |
//! | `flush`, `snapshot`, `background` | Work that may take seconds. |
//! | `backup` | Saves the committed log and the rows to the store of backups. |
//! | `client` | The front door, on a runtime of its own. |
//! | `recorder`, `records` | Keep the node's last few seconds, and save them when it stalls. |
//! | main | Signals, admin requests, handshakes and free space: all that must work while clients overload the node. |
//!
//! Everything reaches the core thread through its mailbox, or through a socket that has passed the handshake.
//! A panic on any thread ends the process, unless it is confined to one client's statement or connection.

mod admin;
mod arguments;
mod backend;
mod background;
mod backup;
mod client_threads;
mod clock;
mod config;
mod core_share;
mod directory;
mod disk;
mod driver;
mod faults;
mod file_edits;
mod helm;
mod hot_rows;
mod keyring;
mod lifetime;
mod limited_port;
mod listeners;
mod load;
mod lost_members;
mod machine_use;
mod mailbox;
mod memory;
mod peer;
mod poller;
pub mod private_files;
mod process;
mod queue;
mod recent_log;
mod recorder;
mod release;
mod scrub;
mod secrets;
mod start;
mod tls;
mod warrant;

pub use admin::{
    Activity, AdminClient, AdminRefusal, DiskStatus, HotRow, NodeStatus, PeerStatus, Plans, RecentWrites, ScrubStatus,
};
pub use arguments::{LogFormat, NodeArguments};
pub use faults::{Cut, Faults};
pub use listeners::is_loopback;
pub use release::Release;
pub use secrets::{NodeSecrets, Secrets};
pub use start::run;
pub use tidemark_store::{DataFolder, Identity};
pub use tls::{ADMINISTRATOR_FILES, AUTHORITY_FILE, Authority, Certificates, Credentials, NodeTrust, Trust};

/// The exit status of a node that has been told that its site is retired.
pub const EXIT_RETIRED: i32 = 3;
