//! Reads a whole store from its files, so that RocksDB checks the checksum of each block.

use std::sync::atomic::{AtomicBool, Ordering};

use rocksdb::ReadOptions;
use tidemark_core::DiskError;

use super::database::Database;
use crate::error::from_rocks;

impl Database {
    /// Returns early, and without an error, once `is_abandoned`.
    pub fn verify(&self, is_abandoned: &AtomicBool) -> Result<(), DiskError> {
        for family in [self.rows(), self.records()] {
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            options.set_total_order_seek(true);
            let mut scan = self.rocks.raw_iterator_cf_opt(family, options);
            scan.seek_to_first();
            while scan.valid() && !is_abandoned.load(Ordering::Relaxed) {
                scan.next();
            }
            scan.status().map_err(from_rocks)?;
        }
        Ok(())
    }
}
