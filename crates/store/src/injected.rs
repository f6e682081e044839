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

    fn name(self) -> &'static str {
        match self {
            Self::Full => "full",
            Self::LogSyncFails => "log-sync-fails",
            Self::StoreSyncFails => "store-sync-fails",
            Self::SnapshotStalls => "snapshot-stalls",
        }
    }
}
