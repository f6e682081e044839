//! Three threads: one writes generations back as they fill, one unbales receipts, and one keeps collection going however slowly
//! the store is written.
//!
//! Only a compaction collects, only flushes start one, and only a flush brings a retention into force. Left to fill
//! its write buffers, a quiet store might do none of that for hours. But each compaction rewrites the whole of the next level, which in a
//! small store is all of it. So flushes are hurried only as far as new versions, and scans that stumble over old ones, pay for that.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use tidemark_core::DiskError;

use super::database::Database;
use super::options::{LEVEL_ZERO_FILES, ROWS};
use crate::error::from_rocks;

const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const SWEEPS_A_ROUND: u64 = 15;
/// Fewer new versions than this are not worth a compaction.
const VERSIONS_MIN: u64 = 10_000;
/// How many entries a compaction may rewrite for each new version.
const ENTRIES_A_VERSION: u64 = 4;
/// A scan that steps over this many old versions pays as much as a new version does.
const STEPS_A_VERSION: u64 = 32;
/// Enough that a compaction starts after some versions' retention has come into force.
const FLUSHES_OWED: u64 = LEVEL_ZERO_FILES as u64 + 2;
/// A retention waits no longer than this for its flush.
const ROUNDS_UNFLUSHED_MAX: u32 = 20;

/// Stops the threads when it is dropped.
pub struct Upkeep {
    database: Arc<Database>,
    stop: Option<Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

/// Decides when to flush.
#[derive(Default)]
struct Rounds {
    /// How many versions had been written when flushes were last found to be owed.
    version_count: u64,
    flushes_owed: u64,
    /// What has been paid towards them, in entries, and how many versions had been written when that was last added to.
    credit: u64,
    credited_count: u64,
    /// The rounds since the last flush.
    unflushed: u32,
}

impl Upkeep {
    pub fn start(database: Arc<Database>) -> std::io::Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let mut upkeep = Self { database: database.clone(), stop: Some(stop), threads: Vec::new() };
        let (named, shared) = (|name: &str| std::thread::Builder::new().name(name.into()), database.clone());
        upkeep.threads.push(named("store-upkeep").spawn(move || run(&shared, &stopped))?);
        let shared = database.clone();
        upkeep.threads.push(named("unbaling").spawn(move || shared.unbale_when_asked())?);
        upkeep.threads.push(named("write-back").spawn(move || database.write_back_when_asked())?);
        Ok(upkeep)
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.stop = None;
        self.database.write_back.stop();
        self.database.bales.stop();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Rounds {
    fn run_one(&mut self, database: &Database) -> Result<(), DiskError> {
        database.remove_expired_bales()?;
        let version_count = database.written.lock().version_count;
        let has_retention = database.retention.lock().is_unflushed;
        if version_count - self.version_count >= VERSIONS_MIN {
            (self.version_count, self.flushes_owed) = (version_count, FLUSHES_OWED);
        }
        let new_versions = version_count - std::mem::replace(&mut self.credited_count, version_count);
        self.credit += ENTRIES_A_VERSION * (new_versions + database.wasted_steps.swap(0, Relaxed) / STEPS_A_VERSION);
        self.unflushed += 1;
        let is_overdue = self.unflushed >= ROUNDS_UNFLUSHED_MAX;
        if self.flushes_owed > 0 {
            // Also for a flush that a full buffer starts.
            database.widen_next_file()?;
            let price = entries_beneath_flushes(database)? / LEVEL_ZERO_FILES as u64;
            if self.credit < price && !is_overdue {
                return Ok(());
            }
            self.credit =
                self.credit.saturating_sub(price).min(FLUSHES_OWED * price.max(ENTRIES_A_VERSION * VERSIONS_MIN));
            self.flushes_owed -= 1;
        } else if !has_retention || !is_overdue {
            return Ok(());
        }
        self.unflushed = 0;
        database.flush().map(drop)
    }
}

/// Those of the first level after the flushed files that has any.
fn entries_beneath_flushes(database: &Database) -> Result<u64, DiskError> {
    let mut files = database.rocks.live_files().map_err(from_rocks)?;
    files.retain(|file| file.column_family_name == ROWS && file.level > 0);
    let level = files.iter().map(|file| file.level).min();
    Ok(files.iter().filter(|file| Some(file.level) == level).map(|file| file.num_entries).sum())
}

fn run(database: &Database, stopped: &Receiver<()>) {
    let mut rounds = Rounds::default();
    // Nodes that start together must not flush together, or they would all stall their logs at once.
    let random = RandomState::new();
    let delay = SWEEP_INTERVAL.mul_f64(random.hash_one("delay") as f64 / u64::MAX as f64);
    let _ = stopped.recv_timeout(delay);
    let mut count = random.hash_one("place in the round") % SWEEPS_A_ROUND;
    while stopped.recv_timeout(SWEEP_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        count += 1;
        // The check is a write, so it also ends the idle iterators, which hold on to the files that compactions have replaced.
        let swept = database.check_writable().and_then(|()| database.sweep());
        let flushed = if count.is_multiple_of(SWEEPS_A_ROUND) { rounds.run_one(database) } else { Ok(()) };
        // If it matters, the node's own next read or write meets the same error.
        if let Err(error) = swept.and(flushed) {
            tracing::warn!(%error, "could not collect old versions");
        }
    }
}

#[cfg(test)]
mod tests {
    use rocksdb::{BottommostLevelCompaction, CompactOptions, IteratorMode, WaitForCompactOptions};
    use tidemark_base::{Fragment, LayoutId, OwnerId, Position, Tick};
    use tidemark_core::{Batch, Retention, Version};

    use super::*;
    use crate::budget::{Budget, MEMORY_BYTES_DEFAULT};
    use crate::state::database::Mode;

    fn write_hot_row(database: &Database, ticks: std::ops::Range<u64>) {
        let horizon = Position::end_of(Tick(ticks.end));
        let version =
            |tick| Version { position: Position::end_of(Tick(tick)), number: tick, value: Some("row".into()) };
        let versions = ticks.map(|tick| ("a hot row".into(), version(tick))).collect();
        database.write(&Batch { versions, ..Default::default() }).unwrap();
        database.write_back_all().unwrap();
        database.set_retention(Retention { horizon, ..Default::default() });
    }

    fn count_versions(database: &Database) -> usize {
        database.rocks.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
        database.rocks.full_iterator(IteratorMode::Start).count()
    }

    #[test]
    fn a_lone_hot_row_is_collected_though_no_write_buffer_fills() {
        let path = tempfile::tempdir().unwrap();
        let database = Database::open(path.path(), &Budget::new(MEMORY_BYTES_DEFAULT), Mode::Create).unwrap();
        let mut rounds = Rounds::default();
        for round in 0..20 {
            if round < 10 {
                write_hot_row(&database, round * VERSIONS_MIN..(round + 1) * VERSIONS_MIN);
            }
            rounds.run_one(&database).unwrap();
            assert!(count_versions(&database) <= 5 * VERSIONS_MIN as usize);
        }
        assert_eq!(count_versions(&database), 1);
    }

    #[test]
    fn a_store_is_rewritten_only_once_new_versions_or_scans_have_paid_for_that() {
        let path = tempfile::tempdir().unwrap();
        let database = Database::open(path.path(), &Budget::new(MEMORY_BYTES_DEFAULT), Mode::Create).unwrap();
        let version = Version { position: Position::end_of(Tick(1)), number: 1, value: Some("row".into()) };
        let cold = 25 * VERSIONS_MIN;
        let versions = (0..cold).map(|it| (format!("cold row {it:06}").into(), version.clone())).collect();
        database.write(&Batch { versions, ..Default::default() }).unwrap();
        database.write_back_all().unwrap();
        database.rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        let mut rounds = Rounds { version_count: cold, credited_count: cold, ..Rounds::default() };
        write_hot_row(&database, 0..VERSIONS_MIN);
        let mut count_after_rounds = || {
            (0..FLUSHES_OWED).for_each(|_| rounds.run_one(&database).unwrap());
            count_versions(&database) as u64
        };
        assert_eq!(count_after_rounds(), cold + VERSIONS_MIN);
        database.wasted_steps.store(STEPS_A_VERSION * cold, Relaxed);
        assert_eq!(count_after_rounds(), cold + 1);
    }

    #[test]
    fn a_hot_row_does_not_share_a_compacted_file_with_other_layouts() {
        let path = tempfile::tempdir().unwrap();
        let database = Database::open(path.path(), &Budget::new(MEMORY_BYTES_DEFAULT), Mode::Create).unwrap();
        write_hot_row(&database, 0..100);
        let version = Version { position: Position::end_of(Tick(1)), number: 1, value: Some("row".into()) };
        database.write(&Batch { versions: vec![("cold row".into(), version)], ..Default::default() }).unwrap();
        database.write_back_all().unwrap();
        database.rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        let files = database.rocks.live_files().unwrap();
        assert_eq!(files.iter().filter(|file| file.column_family_name == "default").count(), 2);
    }

    #[test]
    fn a_file_of_expired_bales_goes_without_a_compaction() {
        let path = tempfile::tempdir().unwrap();
        let database = Database::open(path.path(), &Budget::new(MEMORY_BYTES_DEFAULT), Mode::Create).unwrap();
        let (at, owner) = (|tick| Position::end_of(Tick(tick)), OwnerId(1));
        for tick in 1..=3 {
            let key =
                Fragment::receipts((LayoutId::PRIVATE, owner)).receipt_key(&Fragment::requests(owner).key(b"an id"));
            let receipts = vec![(key, Version { position: at(tick), number: 1, value: Some("header".into()) })];
            database.write(&Batch { receipts, ..Default::default() }).unwrap();
            database.flush().unwrap();
            let mut only_down = CompactOptions::default();
            only_down.set_bottommost_level_compaction(BottommostLevelCompaction::Skip);
            database.rocks.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &only_down);
        }
        database.set_retention(Retention { requests_from: at(2), ..Default::default() });
        Rounds::default().run_one(&database).unwrap();
        assert_eq!(count_versions(&database), 3, "that retention is not durable yet");
        database.flush().unwrap();
        Rounds::default().run_one(&database).unwrap();
        assert_eq!(count_versions(&database), 2);
    }

    #[test]
    fn a_retention_is_not_used_before_its_batch_is_flushed() {
        let path = tempfile::tempdir().unwrap();
        let database = Database::open(path.path(), &Budget::new(MEMORY_BYTES_DEFAULT), Mode::Create).unwrap();
        write_hot_row(&database, 0..100);
        let retention = std::mem::take(&mut *database.retention.lock());
        database.flush().unwrap();
        *database.retention.lock() = retention;
        let compact = || database.rocks.compact_range(None::<&[u8]>, None::<&[u8]>);
        compact();
        assert_eq!(count_versions(&database), 100);
        database.flush().unwrap();
        compact();
        assert_eq!(count_versions(&database), 1);
    }
}
