//! Finds out when a store that ran into a disk quota could go on.
//!
//! RocksDB resumes by itself after "No space left on device". But it keeps "Disk quota exceeded" as a fatal error, and
//! gives that to every later write until it is opened again. Opening it again while the quota still binds would only
//! stop reads as well. So the store reports `Full` until a test file of its own can be written, and then `NeedsReopen`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::DiskError;

use crate::budget::Budget;
use crate::error::QUOTA_EXCEEDED;
use crate::files;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Quota {
    probe_path: PathBuf,
    /// Enough for a flush. With less room than that, the store would fail again as soon as it was opened.
    probe_bytes: u64,
    probed_at: Mutex<Option<Instant>>,
}

impl Quota {
    pub fn new(store: &Path, budget: &Budget) -> Self {
        let probe_bytes = budget.write_buffer_bytes as u64;
        Self { probe_path: store.join("quota-probe"), probe_bytes, probed_at: Mutex::default() }
    }

    /// What the error of a write or of a flush means now.
    pub fn reconsider(&self, error: DiskError) -> DiskError {
        match error {
            DiskError::Full(message) if message.contains(QUOTA_EXCEEDED) && self.finds_space() => {
                DiskError::NeedsReopen(message)
            }
            error => error,
        }
    }

    pub fn finds_space(&self) -> bool {
        let mut probed_at = self.probed_at.lock();
        if probed_at.is_some_and(|moment| moment.elapsed() < PROBE_INTERVAL) {
            return false;
        }
        let written = self.write_probe();
        *probed_at = Some(Instant::now());
        files::remove(&self.probe_path).is_ok() && written.is_ok()
    }

    /// A network file system may enforce its quota only at the sync.
    fn write_probe(&self) -> io::Result<()> {
        let mut file = File::create(&self.probe_path)?;
        io::copy(&mut io::repeat(0xff).take(self.probe_bytes), &mut file)?;
        file.sync_all()
    }
}
