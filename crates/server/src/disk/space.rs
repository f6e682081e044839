//! Tells the core to refuse writes while there is still room for the node's own housekeeping.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Input;
use tokio::sync::watch;
use tracing::{info, warn};

use super::Disk;
use crate::mailbox::{Event, Mailbox};
use crate::{DiskStatus, process};

const INTERVAL: Duration = Duration::from_millis(500);

pub fn watch_space(
    disk: Arc<Disk>,
    mailbox: Arc<Mailbox>,
    reserve_bytes: u64,
) -> std::io::Result<watch::Receiver<DiskStatus>> {
    let (publisher, status) = watch::channel(DiskStatus::default());
    process::spawn("space", move || {
        let mut was_full = false;
        loop {
            let free_bytes = disk.expect(disk.folder.free_bytes());
            // The margin keeps it from flapping as files come and go.
            let needed = if was_full { reserve_bytes + reserve_bytes / 4 } else { reserve_bytes };
            let full = free_bytes < needed || disk.is_waiting_for_room();
            if full != was_full {
                match full {
                    true => warn!(free_bytes, reserve_bytes, "the disk is nearly full: refusing writes"),
                    false => info!(free_bytes, "the disk has room: taking writes again"),
                }
                mailbox.post(Event::Input(Input::DiskFull(full)));
            }
            was_full = full;
            publisher.send_replace(DiskStatus { free_bytes, full });
            std::thread::sleep(INTERVAL);
        }
    })?;
    Ok(status)
}
