//! Disk failures for tests that cannot mount anything. In a release build none is ever in force.
//!
//! `TIDEMARK_DISK_FAULTS` names a folder, and a fault is in force while that holds a file of its name.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::io::Errno;
use tidemark_core::DiskError;

use crate::error::At;

#[derive(Clone, Copy)]
pub enum Fault {
    Full,
    LogSyncFails,
    StoreSyncFails,
    /// A snapshot is sent, all but its end.
    SnapshotStalls,
    /// The source of a snapshot sends nothing, and keeps the connection open.
    SnapshotHangs,
    StoreHangs,
}

impl Fault {
    pub fn is_in_force(self) -> bool {
        static FOLDER: LazyLock<Option<PathBuf>> =
            LazyLock::new(|| std::env::var_os("TIDEMARK_DISK_FAULTS").map(PathBuf::from));
        cfg!(debug_assertions) && FOLDER.as_ref().is_some_and(|folder| folder.join(self.name()).exists())
    }

    /// While this fault is in force, fails as the kernel would for the file at `path`.
    pub fn strike(self, path: &Path) -> Result<(), DiskError> {
        if !self.is_in_force() {
            return Ok(());
        }
        let errno = if matches!(self, Self::Full) { Errno::NOSPC } else { Errno::IO };
        io::Result::Err(errno.into()).at(path)
    }

    /// Returns only once this fault is not in force.
    pub fn hang(self) {
        while self.is_in_force() {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Full => "full",
            Self::LogSyncFails => "log-sync-fails",
            Self::StoreSyncFails => "store-sync-fails",
            Self::SnapshotStalls => "snapshot-stalls",
            Self::SnapshotHangs => "snapshot-hangs",
            Self::StoreHangs => "store-hangs",
        }
    }
}
