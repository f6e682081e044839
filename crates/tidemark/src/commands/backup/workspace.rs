//! The folder that a backup is written in until it is whole.
//!
//! It lies inside the one that was asked for, which keeps other runs out of that, and it has a random name. A run deletes only
//! what is under that name, so it cannot harm another's backup even if the outer folder has been replaced meanwhile.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use super::manifest::SUMS;
use crate::out_folder;

/// Dropping it removes whatever has not been published.
pub struct Workspace {
    out: PathBuf,
    path: PathBuf,
}

impl Workspace {
    pub fn claim(out: &Path) -> anyhow::Result<Self> {
        let is_taken = || format!("{} is not empty, or another backup is using it; give a new folder", out.display());
        ensure!(out_folder::is_missing_or_empty(out), is_taken());
        out_folder::make_private(out)?;
        let path = out.join(format!("unfinished-{:016x}", rand::random::<u64>()));
        fs::create_dir(&path).with_context(|| format!("cannot write in {}", out.display()))?;
        let workspace = Self { out: out.into(), path };
        // Of two runs that have both found it empty, at least one sees the other here.
        ensure!(fs::read_dir(out)?.count() == 1, is_taken());
        Ok(workspace)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn clear(&self) -> anyhow::Result<()> {
        fs::read_dir(&self.path)?.try_for_each(|entry| Ok(fs::remove_file(entry?.path())?))
    }

    /// Moves a sealed backup into place, durably. The checksums go last, so that it is never taken for whole too soon.
    pub fn publish(self) -> anyhow::Result<()> {
        let names =
            fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name())).collect::<anyhow::Result<Vec<_>>>()?;
        for name in names.iter().filter(|name| *name != SUMS) {
            fs::rename(self.path.join(name), self.out.join(name))?;
        }
        File::open(&self.out)?.sync_all()?;
        fs::rename(self.path.join(SUMS), self.out.join(SUMS))?;
        [".", ".."].iter().try_for_each(|name| Ok(File::open(self.out.join(name))?.sync_all()?))
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.path);
    }
}
