//! Files for the rows that statements cannot keep in memory.
//!
//! They have no names, so they go when they are closed, or with the process. Together they take at most a quarter of the room that the
//! disk would have without them, so the log and the rows never run out because of a query.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tidemark_base::Spill;

use crate::budget::Budget;
use crate::injected::Fault;

/// They share the process's descriptors with the store and the clients.
const FILES_MAX: usize = 64;
const SHARE_OF_ROOM: u64 = 4;
/// What is left to the log and the rows in any case.
const ROOM_BYTES_MIN: u64 = 512 << 20;

/// What a store's files have in all.
pub struct Spills {
    bytes_max: u64,
    bytes: AtomicU64,
    files: AtomicUsize,
}

struct SpillFile {
    file: File,
    /// A checksum for each part that was appended, by where that starts.
    parts: Vec<(u64, u32)>,
    bytes: u64,
    all: Arc<Spills>,
}

impl Spills {
    pub fn new(budget: &Budget) -> Self {
        Self { bytes_max: budget.spill_bytes, bytes: AtomicU64::new(0), files: AtomicUsize::new(0) }
    }

    pub fn open(self: &Arc<Self>, folder: &Path) -> Option<Box<dyn Spill>> {
        let file = tempfile::tempfile_in(folder).ok()?;
        let is_allowed = self.files.fetch_add(1, Relaxed) < FILES_MAX;
        let file = SpillFile { file, parts: Vec::new(), bytes: 0, all: self.clone() };
        is_allowed.then(|| Box::new(file) as _)
    }
}

impl Spill for SpillFile {
    fn append(&mut self, bytes: &[u8]) -> Result<(), String> {
        let disk = rustix::fs::fstatvfs(&self.file).map_err(|error| error.to_string())?;
        let room = if Fault::Full.is_in_force() { 0 } else { disk.f_bavail.saturating_mul(disk.f_frsize) };
        let (start, used) = (self.bytes, self.all.bytes.fetch_add(bytes.len() as u64, Relaxed));
        self.bytes += bytes.len() as u64;
        if room < ROOM_BYTES_MIN || used + bytes.len() as u64 > self.all.bytes_max.min((room + used) / SHARE_OF_ROOM) {
            return Err(format!(
                "this node's statements have {} MiB there, and {} MiB are free",
                used >> 20,
                room >> 20
            ));
        }
        self.parts.push((start, crc32fast::hash(bytes)));
        self.file.write_all_at(bytes, start).map_err(|error| error.to_string())
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), String> {
        self.file.read_exact_at(bytes, offset).map_err(|error| error.to_string())?;
        let is_sound = self.parts.binary_search(&(offset, crc32fast::hash(bytes))).is_ok();
        if is_sound { Ok(()) } else { Err("they have been damaged".to_owned()) }
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.all.bytes.fetch_sub(self.bytes, Relaxed);
        self.all.files.fetch_sub(1, Relaxed);
    }
}
