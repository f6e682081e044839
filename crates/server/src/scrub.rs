//! The thread that reads this node's log and store back from the disk, slowly and for ever.
//!
//! It only finds damage and reports it. The core decides what is done about it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_core::{Damage, DiskError};
use tidemark_store::DiskStore;
use tracing::{debug, warn};

use crate::disk::Disk;
use crate::{ScrubStatus, process};

pub const KIB_PER_SECOND_DEFAULT: u64 = 2048;

pub struct Scrubber {
    /// 0 if it is turned off.
    bytes_per_second: u64,
    progress: Mutex<Progress>,
}

struct Progress {
    bytes: u64,
    passes: u64,
    /// When the last pass ended, or else when the node started.
    scrubbed_at: Instant,
}

impl Scrubber {
    /// `interval` is from the end of one pass to the start of the next. The first starts after a tenth of that.
    pub fn start(disk: Arc<Disk>, bytes_per_second: u64, interval: Duration) -> std::io::Result<Arc<Self>> {
        let progress = Mutex::new(Progress { bytes: 0, passes: 0, scrubbed_at: Instant::now() });
        let scrubber = Arc::new(Self { bytes_per_second, progress });
        if bytes_per_second > 0 {
            let scrubber = scrubber.clone();
            process::spawn_background("scrub", move || scrubber.run(&disk, interval))?;
        }
        Ok(scrubber)
    }

    pub fn status(&self) -> ScrubStatus {
        let Progress { bytes, passes, scrubbed_at } = *self.progress.lock();
        ScrubStatus { bytes, passes, age_seconds: (self.bytes_per_second > 0).then(|| scrubbed_at.elapsed().as_secs()) }
    }

    fn run(&self, disk: &Disk, interval: Duration) {
        std::thread::sleep(interval / 10);
        loop {
            match self.scrub(disk) {
                Ok(()) => {
                    debug!("scrubbed the log and the store");
                    let mut progress = self.progress.lock();
                    (progress.passes, progress.scrubbed_at) = (progress.passes + 1, Instant::now());
                }
                Err(error) => warn!(%error, "cannot finish scrubbing; trying again later"),
            }
            std::thread::sleep(interval.max(Duration::from_millis(100)));
        }
    }

    fn scrub(&self, disk: &Disk) -> Result<(), DiskError> {
        let pace = &mut |bytes| {
            self.progress.lock().bytes += bytes;
            std::thread::sleep(Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64));
        };
        if let Some(damage) = disk.folder().log().scrub(pace)? {
            disk.report_damage(Damage::Log { entry: damage.entry }, &damage.reason);
        }
        let store = Arc::downgrade(&disk.folder().store());
        match DiskStore::scrub(&store, pace) {
            Err(DiskError::Corrupt(reason)) => disk.report_damage_in(&store, &reason),
            other => other?,
        }
        Ok(())
    }
}
