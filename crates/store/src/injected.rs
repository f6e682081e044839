//! Disk failures for tests that cannot mount anything. A release build has none of this.
//!
//! `TIDEMARK_DISK_FAULTS` names a folder, and a fault is in force while that holds a file of its name: `full`,
//! `log-sync-fails`, `store-sync-fails` or `snapshot-stalls`.

use std::io;
use std::path::PathBuf;
use std::sync::LazyLock;

use rustix::io::Errno;

pub fn is_in_force(fault: &str) -> bool {
    static FOLDER: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("TIDEMARK_DISK_FAULTS").map(PathBuf::from));
    FOLDER.as_ref().is_some_and(|folder| folder.join(fault).exists())
}

/// What the kernel would say.
pub fn fail_on(fault: &str, errno: Errno) -> io::Result<()> {
    if is_in_force(fault) { Err(errno.into()) } else { Ok(()) }
}
