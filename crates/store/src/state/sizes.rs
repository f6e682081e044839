//! How much of the store's files each table takes.

use rocksdb::Range;
use tidemark_base::{Fragment, OwnerId, TableId};

use super::DiskStore;

impl DiskStore {
    /// For all owners, with old versions, after compression. It goes by the files' indexes, so it reads no row, and lacks what
    /// has not been flushed.
    pub fn table_bytes(&self, table: TableId) -> u64 {
        let first = Fragment { table, owner: OwnerId(0) }.prefix();
        let end = u64::from_be_bytes(first).saturating_add(1 << u16::BITS).to_be_bytes();
        self.database.rocks.get_approximate_sizes_cf(self.database.rows(), &[Range::new(&first, &end)]).iter().sum()
    }
}
