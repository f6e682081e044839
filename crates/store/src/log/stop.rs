//! Lets a disk that has no room take back a graceful stop.
//!
//! The log names the keeper of its last stop, and that counts only while an empty file stands beside it. Deleting the file needs no
//! room, even on a file system that copies on write. See journal/bugs/one_full_disk_stops_site.md.

use std::path::Path;

use tidemark_core::{DiskError, RecoveryState};

use crate::files;

const STOPPED: &str = "stopped";

/// A frame that leads from `before` to `after` has just become durable. Had the file been made first, a crash in between would
/// have revived the keeper of an earlier stop.
pub fn follow(folder: &Path, before: &RecoveryState, after: &RecoveryState) -> Result<(), DiskError> {
    if (before.keeper, before.stopped) == (after.keeper, after.stopped) {
        return Ok(());
    }
    match after.keeper.map(|_| files::write_durably(folder, STOPPED, b"")) {
        None => files::remove(&folder.join(STOPPED)),
        // The next start is then like one after a crash.
        Some(Err(DiskError::Full(_))) => Ok(()),
        Some(made) => made,
    }
}

pub fn stands(folder: &Path) -> bool {
    folder.join(STOPPED).exists()
}

pub fn withdraw(folder: &Path) -> Result<(), DiskError> {
    files::remove(&folder.join(STOPPED))?;
    files::sync(folder)
}
