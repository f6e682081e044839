//! The node's data folder, the threads that write to it, and what is done when it fails.
//!
//! A full disk loses nothing, so a write waits until there is room. Corrupt data is set aside, if the site has other
//! nodes, and deleted once this one has caught up from them. Any other failure, a failed sync above all, stops the
//! node: what the disk holds is no longer known.

mod space;
mod watched;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail};
use parking_lot::Mutex;
pub use space::watch_space;
use tidemark_core::{DiskError, Store, View};
use tidemark_store::{DataFolder, DiskStore, Identity, OpenError};
use tokio::sync::watch;
use tracing::{error, info, warn};
use watched::WatchedStore;
pub use writers::{ApplyJob, Writers};

use crate::config::Config;
use crate::mailbox::Mailbox;
use crate::process;

const FULL_RETRY: Duration = Duration::from_millis(200);

const ONLY_COPY: &str = "This is its site's only node, so no other has its data, and nothing was discarded. Repair \
                         the disk, or restore the folder from a backup";

pub struct Disk {
    folder: DataFolder,
    path: PathBuf,
    is_replicated: bool,
    /// How many threads are waiting for room.
    waiting_for_room: AtomicUsize,
    /// Held for good by the first thread that meets a failure.
    failing: Mutex<()>,
    /// Damage that was found while checking a snapshot, and that nothing else has met.
    pub latent_damage: OnceLock<DiskError>,
}

impl Disk {
    pub fn open(path: &Path, config: &Config) -> anyhow::Result<Arc<Self>> {
        let identity = Identity { node: config.name_of(config.node), placement: config.plan.placement.spec().clone() };
        let is_replicated = config.is_replicated();
        let open = || loop {
            let take = || DataFolder::open(path, &identity, config.memory.store_bytes());
            match process::after_predecessor(take, |error| matches!(error, OpenError::InUse(_))) {
                Err(OpenError::Disk(error @ DiskError::Full(_))) => warn!(%error, "waiting for room on the disk"),
                opened => return opened,
            }
            std::thread::sleep(Duration::from_secs(1));
        };
        let folder = match open() {
            Err(error) if error.is_corrupt() && !is_replicated => bail!("{}: {error}. {ONLY_COPY}", path.display()),
            Err(error) if error.is_corrupt() => {
                warn!(%error, "setting this node's data aside; it will catch up from the rest of its site");
                DataFolder::set_aside(path, &identity).and_then(|()| open())
            }
            opened => opened,
        };
        let folder = folder.context("cannot open the data folder")?;
        let (waiting_for_room, failing, latent_damage) = Default::default();
        Ok(Arc::new(Self { folder, path: path.into(), is_replicated, waiting_for_room, failing, latent_damage }))
    }

    pub fn folder(&self) -> &DataFolder {
        &self.folder
    }

    /// `store`, for readers on any thread. Whoever meets a failure in it ends the process.
    pub fn watch(self: &Arc<Self>, store: Arc<DiskStore>) -> Arc<dyn Store> {
        Arc::new(WatchedStore { store, disk: self.clone() })
    }

    /// A node has a view only once it holds all that its site had committed.
    pub async fn delete_set_aside_once_caught_up(
        self: Arc<Self>,
        mut views: watch::Receiver<Option<Arc<View>>>,
        mailbox: Arc<Mailbox>,
    ) {
        if self.folder.has_set_aside() && views.wait_for(Option::is_some).await.is_ok() {
            if !mailbox.status().await.0.covers_set_aside {
                return warn!("another cluster's data is kept in damaged-*; delete it when it is no longer needed");
            }
            tokio::task::spawn_blocking(move || match self.folder.delete_set_aside() {
                Ok(()) => info!("caught up, so the damaged data has been deleted"),
                Err(error) => warn!(%error, "cannot delete the damaged data"),
            });
        }
    }

    pub fn is_waiting_for_room(&self) -> bool {
        self.waiting_for_room.load(Ordering::Relaxed) > 0
    }

    /// Makes a write, however long it must wait for room.
    pub fn insist<T>(&self, mut write: impl FnMut() -> Result<T, DiskError>) -> T {
        let mut result = write();
        if let Err(error @ DiskError::Full(_)) = &result {
            warn!(%error, "waiting for room on the disk");
            self.waiting_for_room.fetch_add(1, Ordering::Relaxed);
            while let Err(DiskError::Full(_)) = result {
                std::thread::sleep(FULL_RETRY);
                result = write();
            }
            self.waiting_for_room.fetch_sub(1, Ordering::Relaxed);
            info!("there is room on the disk again");
        }
        self.expect(result)
    }

    pub fn expect<T>(&self, result: Result<T, DiskError>) -> T {
        result.unwrap_or_else(|error| self.fail(&error))
    }

    pub fn fail(&self, error: &DiskError) -> ! {
        let _first = self.failing.lock();
        let path = self.path.display();
        match error {
            DiskError::Corrupt(reason) | DiskError::Foreign(reason) if self.is_replicated => {
                error!(%path, %error, "starting again from an empty disk");
                match self.folder.condemn(reason) {
                    Ok(()) => process::restart(),
                    Err(error) => error!(%path, %error, "cannot mark the data as corrupt; empty the folder by hand"),
                }
            }
            DiskError::Corrupt(_) | DiskError::Foreign(_) => error!(%path, %error, "stopping. {ONLY_COPY}"),
            DiskError::NeedsReopen(_) => {
                warn!(%path, %error, "there is room on the disk again; restarting");
                process::restart()
            }
            DiskError::Full(_) | DiskError::Failed(_) => error!(%path, %error, "stopping; check the disk"),
        }
        process::exit(1)
    }
}
