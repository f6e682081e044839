//! A node's data folder: its rows and records on RocksDB, and its Raft log in segment files.
//!
//! Start at [`DataFolder`], which opens the two disks that the core is given. The [`DiskLog`] is what makes a write
//! durable. The [`DiskStore`] trails it, keeps no log of its own, and after a crash is brought up to date from the
//! `DiskLog`; so that is trimmed only as far as the store has been flushed. A node that is too far behind is sent
//! another's [`Checkpoint`].
//!
//! Every call may block on the disk. After [`tidemark_core::DiskError::Full`] nothing was lost, and the same call can be
//! made again once there is room. What to do about the other errors is for the core to say: see [`tidemark_core::Remedy`].

mod budget;
mod error;
mod files;
mod folder;
mod identity;
mod injected;
mod log;
mod snapshot;
mod state;
mod uncached;

pub use budget::{MEMORY_BYTES_DEFAULT, open_files_max};
pub use error::OpenError;
pub use folder::{DataFolder, Discarded, STALLS};
pub use identity::Identity;
pub use log::{DiskLog, LogDamage};
pub use snapshot::{Checkpoint, Chunk, IncomingSnapshot, StagedSnapshot};
pub use state::DiskStore;
pub use uncached::Pace;
