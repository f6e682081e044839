//! Sorts the errors of files and of RocksDB by what a node must do about them.

use std::io;
use std::path::{Path, PathBuf};

use tidemark_core::{DiskError, Part};

pub(crate) const QUOTA_EXCEEDED: &str = "Disk quota exceeded";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0} is in use by another process; stop that one, or choose another folder")]
    InUse(PathBuf),
    /// The folder is not this node's. Nothing in it was changed.
    #[error("{path} {reason}")]
    Refused { path: PathBuf, reason: String },
    /// The store cannot be opened, but the rest of the folder is sound.
    #[error(transparent)]
    Store(DiskError),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl OpenError {
    /// Whether [`crate::DataFolder::set_aside`] is the cure.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Store(DiskError::Corrupt(_)) | Self::Disk(DiskError::Corrupt(_)))
    }

    /// Whether the folder is sound, but another cluster's.
    pub fn is_foreign(&self) -> bool {
        matches!(self, Self::Disk(DiskError::Foreign(_)))
    }

    /// The disk's error, if that is what this is, and the part of the data that it concerns.
    pub fn disk_error(&self) -> Option<(&DiskError, Part)> {
        match self {
            Self::Store(error) => Some((error, Part::Store)),
            Self::Disk(error) => Some((error, Part::Everything)),
            Self::InUse(_) | Self::Refused { .. } => None,
        }
    }
}

pub(crate) trait At<T> {
    /// Names the file that an error was about.
    fn at(self, path: &Path) -> Result<T, DiskError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, DiskError> {
        self.map_err(|error| {
            let message = format!("{}: {error}", path.display());
            match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => DiskError::Full(message),
                _ => DiskError::Failed(message),
            }
        })
    }
}

pub(crate) fn corrupt(path: &Path, what: impl std::fmt::Display) -> DiskError {
    DiskError::Corrupt(format!("{} {what}", path.display()))
}

/// RocksDB's C interface gives only the text of an error.
pub(crate) fn from_rocks(error: rocksdb::Error) -> DiskError {
    const FULL: [&str; 2] = ["No space left on device", QUOTA_EXCEEDED];
    const MISSING: [&str; 3] = ["No such file or directory", "does not exist", "Column family not found"];
    const READING: [&str; 2] = ["While pread", "While reading"];
    const BAD_SECTOR: [&str; 2] = ["Input/output error", "Bad message"];
    let is_corruption = error.kind() == rocksdb::ErrorKind::Corruption;
    let message = error.into_string();
    let says = |phrases: &[&str]| phrases.iter().any(|phrase| message.contains(phrase));
    // RocksDB also calls it corruption when it cannot open a file that is sound.
    if says(&["Too many open files", "Permission denied"]) {
        DiskError::Failed(message)
    } else if says(&FULL) {
        DiskError::Full(message)
    } else if is_corruption || says(&MISSING) || says(&READING) && says(&BAD_SECTOR) {
        DiskError::Corrupt(message)
    } else {
        DiskError::Failed(message)
    }
}
