//! Removes the deletions that compactions have noted, once no read and no holder can need them.

use rocksdb::{ReadOptions, WriteBatch};
use tidemark_core::DiskError;

use super::database::Database;
use super::encoding;
use super::iterators::Kind;
use super::stored::current;

const VERSIONS_SEARCHED_MAX: usize = 500_000;
/// These share an iterator and a write.
const DELETIONS_AT_ONCE: usize = 64;

impl Database {
    /// Does a bounded amount of work, and says whether more could be done at once.
    pub fn sweep(&self) -> Result<bool, DiskError> {
        let _sweeping = self.sweeping.lock();
        let mut deletions = Vec::from(self.collector.take_obsolete_deletions());
        // Neighbours share blocks, and each compaction that a deletion passed through has noted it.
        deletions.sort_unstable();
        deletions.dedup();
        deletions.chunks(DELETIONS_AT_ONCE).try_for_each(|deletions| self.remove_through(deletions))?;
        self.search_overflow()
    }

    /// Looks for the deletions that found no room among the notes. Returns whether it got any further.
    fn search_overflow(&self) -> Result<bool, DiskError> {
        let Some((first, last)) = self.collector.take_overflow() else { return Ok(false) };
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.fill_cache(false);
        let (mut iterator, mut count) = (self.rocks.raw_iterator_opt(options), 0);
        iterator.seek(first);
        while let Some((key, value)) = current(&iterator)?.filter(|&(key, _)| key <= &*last) {
            if count == VERSIONS_SEARCHED_MAX || !self.collector.note(key, &encoding::decode_header(value)?.0) {
                self.collector.add_overflow(key, &last);
                break;
            }
            count += 1;
            iterator.next();
        }
        Ok(count > 0)
    }

    /// Removes obsolete deletions and every older version of their rows, all at once.
    fn remove_through(&self, deletions: &[Box<[u8]>]) -> Result<(), DiskError> {
        let epoch = self.written.lock().progress.epoch;
        let mut iterator = self.rocks.raw_iterator_opt(Kind::Row.options());
        let (mut changes, mut rows) = (WriteBatch::default(), Vec::new());
        for deletion in deletions {
            iterator.seek(deletion);
            match current(&iterator)? {
                Some((key, value)) if key == &**deletion && encoding::decode_header(value)?.0.is_deletion => {}
                _ => continue,
            }
            while let Some((key, _)) = current(&iterator)? {
                changes.delete(key);
                iterator.next();
            }
            rows.push(encoding::key_of(encoding::row_of(deletion)));
        }
        // If a row was dropped meanwhile, these may be the keys of versions that were written since.
        let _dropping = self.dropping.lock();
        let is_same_epoch = self.written.lock().progress.epoch == epoch;
        if is_same_epoch && !rows.is_empty() {
            self.write_rocks(changes)?;
            rows.iter().for_each(|row| self.cache.invalidate(row));
        }
        Ok(())
    }
}
