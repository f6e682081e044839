//! Reads the store's files back from the disk while it is in use, to find damage that no query has met, or that a
//! cache hides.

use std::sync::Weak;

use tidemark_core::DiskError;

use super::{DiskStore, Manifest};
use crate::uncached::Pace;

impl DiskStore {
    /// Checks the manifest, and every table file that the store has now and still has when its turn comes.
    ///
    /// A pass may take hours. So it keeps only the file that it is reading from being deleted, and does not keep the
    /// store open once a snapshot has replaced it.
    pub fn scrub(store: &Weak<Self>, pace: Pace) -> Result<(), DiskError> {
        let tables = || store.upgrade().map_or(Ok(Vec::new()), |store| store.tables());
        let Some(path) = store.upgrade().map(|store| store.path().to_owned()) else { return Ok(()) };
        // In this order, the manifest lists each of these files unless a compaction has replaced it.
        let names = tables()?;
        let manifest = Manifest::read(&path, pace)?;
        for name in names {
            if let Err(error) = manifest.check_table(&name, pace)
                && tables()?.contains(&name)
            {
                return Err(error);
            }
        }
        Ok(())
    }
}
