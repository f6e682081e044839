//! Divides one memory budget. Nothing is taken until it is needed, so an idle node is small.

use rocksdb::Cache;
use rustix::process::{Resource, getrlimit};

pub const MEMORY_BYTES_DEFAULT: usize = 512 << 20;

/// How many files a store with this much memory may keep open. Each takes a few kilobytes.
///
/// Reads of random keys, as of request ids, go to every file. One that must open its file first takes ten times as long.
pub fn open_files_max(memory_bytes: usize) -> usize {
    const FILES_A_MIB: usize = 8;
    // The process's other descriptors are for its clients.
    let all = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |all| all as usize);
    let mib = memory_bytes >> 20;
    (FILES_A_MIB * mib).min(all / 8).max(mib.clamp(64, 8192).min(all / 4))
}

#[derive(Clone)]
pub(crate) struct Budget {
    /// Half. It holds indexes and filters too, and is shared by a store and the snapshot that replaces it.
    pub block_cache: Cache,
    /// The packs of long scans may borrow half of it.
    pub block_cache_bytes: usize,
    /// A thirty-second each, for up to [`Budget::WRITE_BUFFERS_MAX`] in each of two column families.
    pub write_buffer_bytes: usize,
    /// Three thirty-seconds.
    pub row_cache_bytes: usize,
    /// An eighth, for the batches that RocksDB does not have yet.
    pub dirty_bytes: usize,
    /// A thirty-second, for deletions that wait to be swept.
    pub sweep_bytes: usize,
    /// Sixteen times the whole, on the disk: for the rows that statements spill.
    pub spill_bytes: u64,
    pub background_jobs: i32,
    pub open_files_max: i32,
    pub segment_bytes: u64,
}

impl Budget {
    pub const WRITE_BUFFERS_MAX: i32 = 3;

    pub fn new(memory_bytes: usize) -> Self {
        let bytes = memory_bytes.max(4 << 20);
        Self {
            block_cache: Cache::new_hyper_clock_cache(bytes / 2, 0),
            block_cache_bytes: bytes / 2,
            write_buffer_bytes: (bytes / 32).min(128 << 20),
            row_cache_bytes: bytes / 32 * 3,
            dirty_bytes: bytes / 8,
            sweep_bytes: bytes / 32,
            spill_bytes: 16 * bytes as u64,
            background_jobs: (bytes >> 28).clamp(2, 8) as i32,
            open_files_max: open_files_max(bytes) as i32,
            segment_bytes: (bytes.next_power_of_two() / 64).min(8 << 20) as u64,
        }
    }
}
