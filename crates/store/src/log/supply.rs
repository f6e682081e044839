//! Makes the next segment ahead of time, on its own thread, so that an append never waits for the file system.
//!
//! Trimmed segments are reused, which saves filling new ones with zeros. Until then they stay under their names, oldest
//! going first, so that the files on disk are always consecutive.
//!
//! At most one segment on disk is without a frame. Recovery relies on that to tell a spare from one that is damaged.

use std::collections::VecDeque;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_core::DiskError;

use super::segment::Segment;
use crate::error::At;
use crate::files;

/// About as many as one trim frees.
const TRIMMED_KEPT_MAX: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Supply {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    stock: Mutex<Stock>,
    changed: Condvar,
}

struct Stock {
    spare: Option<Segment>,
    /// The number of the spare that is to be made, if one is.
    ordered: Option<u64>,
    /// Oldest first.
    trimmed: VecDeque<Arc<Segment>>,
    failure: Option<DiskError>,
    is_stopping: bool,
}

impl Supply {
    pub fn start(folder: &Path, bytes: u64, number: u64, spare: Option<Segment>) -> Result<Self, DiskError> {
        let ordered = spare.is_none().then_some(number);
        let stock = Stock { spare, ordered, trimmed: VecDeque::new(), failure: None, is_stopping: false };
        let shared = Arc::new(Shared { stock: Mutex::new(stock), changed: Condvar::new() });
        let (theirs, path) = (shared.clone(), PathBuf::from(folder));
        let work = move || {
            let failure = keep_stocked(&path, bytes, &theirs).err();
            theirs.stock.lock().failure = failure;
        };
        let thread = std::thread::Builder::new().name("log-supply".into()).spawn(work).at(folder)?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// The next segment, if it is ready. There is no other until [`Supply::order`].
    pub fn take(&self) -> Result<Option<Segment>, DiskError> {
        let mut stock = self.shared.stock.lock();
        match &stock.failure {
            Some(failure) => Err(failure.clone()),
            None => Ok(stock.spare.take()),
        }
    }

    /// Has segment `number` made. The one before it must hold a durable frame.
    pub fn order(&self, number: u64) {
        self.shared.stock.lock().ordered = Some(number);
        self.shared.changed.notify_one();
    }

    /// The frame that trimmed the segment must be durable.
    pub fn give_back(&self, segment: Arc<Segment>) {
        self.shared.stock.lock().trimmed.push_back(segment);
        self.shared.changed.notify_one();
    }
}

impl Drop for Supply {
    fn drop(&mut self) {
        self.shared.stock.lock().is_stopping = true;
        self.shared.changed.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

fn keep_stocked(folder: &Path, bytes: u64, Shared { stock, changed }: &Shared) -> Result<(), DiskError> {
    let mut stock = stock.lock();
    while !stock.is_stopping {
        if let Some(number) = stock.ordered {
            let used = stock.trimmed.pop_front();
            match MutexGuard::unlocked(&mut stock, || prepare(folder, number, bytes, used)) {
                Ok(segment) => (stock.spare, stock.ordered) = (Some(segment), None),
                Err(DiskError::Full(_)) => drop(changed.wait_for(&mut stock, RETRY_INTERVAL)),
                Err(error) => return Err(error),
            }
        } else if stock.trimmed.len() > TRIMMED_KEPT_MAX {
            let oldest = stock.trimmed.pop_front().expect("there are too many");
            MutexGuard::unlocked(&mut stock, move || files::remove(&oldest.path))?;
        } else {
            changed.wait(&mut stock);
        }
    }
    Ok(())
}

/// The file has a segment's name only while its header says the same.
fn prepare(folder: &Path, number: u64, bytes: u64, used: Option<Arc<Segment>>) -> Result<Segment, DiskError> {
    let draft = folder.join("draft");
    match used.map(Arc::try_unwrap) {
        Some(Ok(segment)) => {
            fs::rename(&segment.path, &draft).at(&segment.path)?;
            files::sync(folder)?;
        }
        Some(Err(still_being_read)) => files::remove(&still_being_read.path)?,
        None => {}
    }
    Segment::format(&draft, number, bytes).at(&draft)?;
    fs::rename(&draft, Segment::path(folder, number)).at(&draft)?;
    files::sync(folder)?;
    Segment::open(folder, number)
}
