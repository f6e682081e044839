//! Files for the rows that statements cannot keep in memory.
//!
//! They have no names, so they go when they are closed, or with the process. Together they take at most a quarter of the room that the
//! disk would have without them, so the log and the rows never run out because of a query. As in a strict pool of memory, each user
//! leaves some of the files and of their room to the others.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{SHARE_PER_FREE, Spill};

use crate::budget::Budget;
use crate::injected::Fault;

/// They share the process's descriptors with the store and the clients.
const FILES_MAX: u64 = 64;
const SHARE_OF_ROOM: u64 = 4;
/// What is left to the log and the rows in any case.
const ROOM_BYTES_MIN: u64 = 512 << 20;

/// What a store's files have in all.
pub struct Spills {
    bytes_max: u64,
    bytes: Mutex<Shares>,
    files: Mutex<Shares>,
}

/// How much of something each user has.
#[derive(Default)]
struct Shares(BTreeMap<u64, u64>);

struct SpillFile {
    file: File,
    /// A checksum for each part that was appended, by where that starts.
    parts: Vec<(u64, u32)>,
    bytes: u64,
    user: u64,
    all: Arc<Spills>,
}

impl Shares {
    fn total(&self) -> u64 {
        self.0.values().sum()
    }

    fn try_take(&mut self, user: u64, amount: u64, total_max: u64) -> bool {
        let (free, own) = (total_max.checked_sub(self.total() + amount), self.0.get(&user).unwrap_or(&0) + amount);
        let fits = free.is_some_and(|free| own <= free.saturating_mul(SHARE_PER_FREE as u64));
        if fits {
            self.0.insert(user, own);
        }
        fits
    }

    fn give_back(&mut self, user: u64, amount: u64) {
        self.0.entry(user).and_modify(|own| *own -= amount);
        self.0.retain(|_, own| *own > 0);
    }
}

impl Spills {
    pub fn new(budget: &Budget) -> Self {
        Self { bytes_max: budget.spill_bytes, bytes: Mutex::default(), files: Mutex::default() }
    }

    pub fn open(self: &Arc<Self>, folder: &Path, user: u64) -> Option<Box<dyn Spill>> {
        let file = tempfile::tempfile_in(folder).ok()?;
        let is_allowed = self.files.lock().try_take(user, 1, FILES_MAX);
        is_allowed.then(|| Box::new(SpillFile { file, parts: Vec::new(), bytes: 0, user, all: self.clone() }) as _)
    }
}

impl Spill for SpillFile {
    fn append(&mut self, bytes: &[u8]) -> Result<(), String> {
        let disk = rustix::fs::fstatvfs(&self.file).map_err(|error| error.to_string())?;
        let room = if Fault::Full.is_in_force() { 0 } else { disk.f_bavail.saturating_mul(disk.f_frsize) };
        let mut shares = self.all.bytes.lock();
        let (start, used) = (self.bytes, shares.total());
        let used_max = self.all.bytes_max.min(room.saturating_add(used) / SHARE_OF_ROOM);
        if room < ROOM_BYTES_MIN || !shares.try_take(self.user, bytes.len() as u64, used_max) {
            return Err(format!(
                "this node's statements have {} MiB there, and {} MiB are free",
                used >> 20,
                room >> 20
            ));
        }
        drop(shares);
        self.bytes += bytes.len() as u64;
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
        self.all.bytes.lock().give_back(self.user, self.bytes);
        self.all.files.lock().give_back(self.user, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_that_takes_all_that_it_can_leaves_some_to_another() {
        let mut shares = Shares::default();
        let mut take_all = |user| (0..900).take_while(|_| shares.try_take(user, 1, 900)).count();
        assert_eq!([take_all(1), take_all(2)], [800, 88]);
        shares.give_back(1, 800);
        assert_eq!(shares.0, BTreeMap::from([(2, 88)]));
    }
}
