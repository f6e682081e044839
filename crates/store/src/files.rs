//! Small operations on files and folders.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tidemark_core::DiskError;

use crate::OpenError;
use crate::error::At;

/// Keeps every other process out of a folder. The lock is on the folder itself, so taking it changes nothing there.
pub(crate) struct FolderLock(File);

impl FolderLock {
    pub fn take(path: &Path) -> Result<Self, OpenError> {
        let folder = File::open(path).at(path)?;
        match folder.try_lock() {
            Ok(()) => Ok(Self(folder)),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse(path.into())),
            Err(TryLockError::Error(error)) => Ok(Err(error).at(path)?),
        }
    }
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        // Closing is not enough while a child process that is just starting shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// A folder that is removed when this is dropped. After a crash, the next open removes it.
pub(crate) struct Scratch(pub PathBuf);

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = remove(&self.0) {
            tracing::warn!(%error, "could not remove a folder that is no longer needed");
        }
    }
}

pub(crate) fn names_in(folder: &Path) -> Result<Vec<String>, DiskError> {
    let entries = fs::read_dir(folder).at(folder)?;
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>().at(folder)?;
    names.sort();
    Ok(names)
}

/// Removes a file or a whole folder, if it is there.
pub(crate) fn remove(path: &Path) -> Result<(), DiskError> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.at(path),
    }
}

/// Makes a file's contents, or a folder's names, durable.
pub(crate) fn sync(path: &Path) -> Result<(), DiskError> {
    let file = File::open(path).at(path)?;
    file.sync_all().map_err(|error| DiskError::Failed(format!("could not sync {}: {error}", path.display())))
}

pub(crate) fn write_durably(folder: &Path, name: &str, contents: &[u8]) -> Result<(), DiskError> {
    let path = folder.join(name);
    File::create(&path).and_then(|mut file| file.write_all(contents)).at(&path)?;
    sync(&path)?;
    sync(folder)
}

/// Makes a folder and its missing parents, so that a power cut cannot take them away.
pub(crate) fn create_durably(path: &Path) -> Result<(), DiskError> {
    let path = std::path::absolute(path).at(path)?;
    let missing: Vec<_> = path.ancestors().take_while(|folder| !folder.exists()).collect();
    fs::create_dir_all(&path).at(&path)?;
    missing.into_iter().filter_map(Path::parent).try_for_each(sync)
}
