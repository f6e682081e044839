//! Saves records, on a thread of its own, since the disk or the node's log may be what has stalled.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{fs, io};

use tracing::warn;

use super::cause::Stall;
use super::sample::{Sample, table};
use crate::process;

/// Each has about 7 KiB. The oldest are deleted.
const FILES_KEPT: usize = 100;
const UNSAVED_MAX: usize = 4;

pub struct Files(SyncSender<(Stall, Vec<Sample>)>);

impl Files {
    pub fn start(folder: PathBuf) -> io::Result<Self> {
        let (sender, records) = sync_channel::<(Stall, Vec<Sample>)>(UNSAVED_MAX);
        process::spawn_background("records", move || {
            for (stall, samples) in records {
                let record = write(&folder, &stall, &samples)
                    .map_or_else(|error| format!("not saved: {error}"), |path| path.display().to_string());
                let (cause, took_ms) = (stall.cause.name(), stall.took.as_millis() as u64);
                warn!(cause, took_ms, peer = stall.peer, record, "a stall: {}", stall.cause.explanation());
            }
        })?;
        Ok(Self(sender))
    }

    /// The record is dropped if several are still waiting.
    pub fn save(&self, stall: Stall, samples: Vec<Sample>) {
        let _ = self.0.try_send((stall, samples));
    }
}

fn write(folder: &Path, stall: &Stall, samples: &[Sample]) -> io::Result<PathBuf> {
    // If the data folder itself is gone, it must not come back as one that holds nothing but records.
    fs::create_dir(folder).or_else(|error| if folder.is_dir() { Ok(()) } else { Err(error) })?;
    let mut older: Vec<_> = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    older.sort();
    older.iter().rev().skip(FILES_KEPT - 1).try_for_each(fs::remove_file)?;
    let path = folder.join(format!("{:013}-{}.csv", stall.began.0 / 1000, stall.cause.name()));
    fs::write(&path, table(samples))?;
    Ok(path)
}
