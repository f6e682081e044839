//! The node's data folder and the threads that write to it.
//!
//! Nothing is decided here. A full disk and a damaged store are reported to the core, and any other error gets the
//! [`Remedy`] that the core prescribes.

mod publisher;
mod watched;
mod writers;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail};
use parking_lot::Mutex;
use tidemark_core::{Damage, DiskError, Input, Part, Remedy, Store, WriteKind};
use tidemark_store::{DataFolder, DiskStore, Identity, OpenError};
use tracing::{error, info, warn};
use watched::WatchedStore;
pub use writers::Writers;

use crate::config::Config;
use crate::directory::Directory;
use crate::mailbox::{Event, Mailbox};
use crate::process;

const FULL_RETRY: Duration = Duration::from_millis(200);
const SPACE_INTERVAL: Duration = Duration::from_millis(500);

const ONLY_COPY: &str = "This is its site's only node, so no other has its data, and nothing was discarded. Repair \
                         the disk. If that fails and there are other sites, retire this one with `tidemark retire --lost \
                         --backup DIR`, as in docs/lost-port.md";

pub struct Disk {
    folder: DataFolder,
    path: PathBuf,
    site_size: usize,
    mailbox: Arc<Mailbox>,
    directory: Arc<Directory>,
    /// The store that the core has last been given. Reports about any other would be taken for reports about this one.
    in_use: Mutex<Weak<DiskStore>>,
    /// Held for good by the first thread that meets a failure.
    failing: Mutex<()>,
}

impl Disk {
    pub fn open(path: &Path, config: &Config, mailbox: Arc<Mailbox>) -> anyhow::Result<Arc<Self>> {
        let (cluster, placement) = (config.cluster_id.clone(), config.plan.placement.spec().clone());
        let identity = Identity { cluster, node: config.name_of(config.node), placement };
        let site_size = config.plan.placement.nodes(config.node.site).len();
        let (mut wanted, mut set_aside) = (None, Vec::new());
        let folder = loop {
            let attempt = || {
                if let Some(part) = wanted {
                    DataFolder::set_aside(path, &identity, part)?;
                    set_aside.extend(wanted.take());
                }
                DataFolder::open(path, &identity, config.memory.store_bytes())
            };
            let error = match process::after_predecessor(attempt, |error| matches!(error, OpenError::InUse(_))) {
                Ok(folder) => break folder,
                Err(error) => error,
            };
            match error.disk_error().map(|(error, part)| Remedy::of(error, part, site_size)) {
                Some(Remedy::Restart) => {
                    warn!(%error, "waiting for room on the disk");
                    std::thread::sleep(Duration::from_secs(1));
                }
                // A disk that damages even a new, empty folder is beyond this cure.
                Some(Remedy::SetAside(part)) if wanted.is_none() && !set_aside.contains(&part) => {
                    warn!(%error, ?part, "setting this node's data aside; it will catch up from the rest of its site");
                    wanted = Some(part);
                }
                _ if error.is_corrupt() && site_size == 1 => bail!("{}: {error}. {ONLY_COPY}", path.display()),
                _ if error.is_foreign() => {
                    bail!("{error}. Nothing was changed. Give this node its own folder and file")
                }
                _ => return Err(error).context("cannot open the data folder"),
            }
        };
        let in_use = Mutex::new(Arc::downgrade(&folder.store()));
        let (path, directory) = (path.into(), config.directory.clone());
        Ok(Arc::new(Self { folder, path, site_size, mailbox, directory, in_use, failing: Mutex::default() }))
    }

    pub fn folder(&self) -> &DataFolder {
        &self.folder
    }

    /// `store`, for readers on any thread. Whoever meets a failure in it reports that.
    pub fn watch(self: &Arc<Self>, store: Arc<DiskStore>) -> Arc<dyn Store> {
        Arc::new(WatchedStore { store, disk: self.clone() })
    }

    /// Starts the thread that tells the core how much room there is, and marks the folder with the format in force.
    pub fn watch_folder(self: Arc<Self>) -> std::io::Result<()> {
        process::spawn("space", move || {
            loop {
                self.mailbox.post(Event::FreeSpace(self.expect(self.folder.free_bytes())));
                self.mark_format();
                std::thread::sleep(SPACE_INTERVAL);
            }
        })
    }

    /// Marks the folder with the format in force, if there is room.
    fn mark_format(&self) {
        match self.folder.raise_format(self.directory.format()) {
            Err(DiskError::Full(_)) => {}
            raised => self.expect(raised),
        }
    }

    /// On a thread of its own, since the others may all be waiting for room.
    pub fn withdraw_stop(self: Arc<Self>) {
        let withdraw = move || match self.folder.withdraw_stop() {
            Err(DiskError::Full(_)) => {}
            Ok(()) => self.mailbox.post(Event::Input(Input::StopWithdrawn)),
            Err(error) => self.fail(&error),
        };
        if let Err(error) = process::spawn("withdraw", withdraw) {
            warn!(%error, "cannot withdraw the last graceful stop");
        }
    }

    /// Reports damage in this node's own data. Any thread may call it.
    pub fn report_damage(&self, damage: Damage, reason: &str) {
        self.mailbox.post(Event::Input(Input::Damaged { damage, reason: reason.into() }));
    }

    /// Reports damage in `store`, unless that has been replaced since it was read.
    pub fn report_damage_in(&self, store: &Weak<DiskStore>, reason: &str) {
        let in_use = self.in_use.lock();
        if in_use.ptr_eq(store) {
            self.report_damage(Damage::Store, reason);
        }
    }

    pub fn expect<T>(&self, result: Result<T, DiskError>) -> T {
        result.unwrap_or_else(|error| self.fail(&error))
    }

    /// Ends this run of the node.
    pub fn fail(&self, error: &DiskError) -> ! {
        let _first = self.failing.lock();
        let path = self.path.display();
        match Remedy::of(error, Part::Everything, self.site_size) {
            Remedy::SetAside(_) => {
                error!(%path, %error, "starting again from an empty disk");
                match self.folder.condemn(&error.to_string()) {
                    Ok(()) => process::restart(),
                    Err(error) => error!(%path, %error, "cannot mark the data as corrupt; empty the folder by hand"),
                }
            }
            Remedy::Restart if matches!(error, DiskError::Superseded { .. }) => {
                warn!(%error, "restarting, to catch up with what that process has promised");
                process::restart()
            }
            Remedy::Stop if matches!(error, DiskError::Superseded { .. }) => {
                error!(%error, "stopping. Two machines run this node; stop the one that was replaced for good")
            }
            Remedy::Restart => {
                warn!(%path, %error, "there is room on the disk again; restarting");
                process::restart()
            }
            Remedy::Stop if matches!(error, DiskError::Corrupt(_) | DiskError::Foreign(_)) => {
                error!(%path, %error, "stopping. {ONLY_COPY}")
            }
            Remedy::Stop => error!(%path, %error, "stopping; check the disk, unless the error names another cause"),
        }
        process::exit(1)
    }

    /// Makes a write, however long it must wait for room.
    fn insist<T>(&self, kind: WriteKind, mut write: impl FnMut() -> Result<T, DiskError>) -> Result<T, DiskError> {
        let mut result = write();
        if let Err(error @ DiskError::Full(_)) = &result {
            warn!(%error, "waiting for room on the disk");
            while let Err(DiskError::Full(_)) = result {
                self.mailbox.post(Event::Input(Input::DiskFull(kind)));
                std::thread::sleep(FULL_RETRY);
                result = write();
            }
            info!("there is room on the disk again");
        }
        result
    }

    /// Acts on an error from `store`. One from a store that has been replaced concerns only its reader.
    fn store_failed(&self, store: &Arc<DiskStore>, error: &DiskError) {
        let store = Arc::downgrade(store);
        match error {
            DiskError::Corrupt(reason) => self.report_damage_in(&store, reason),
            _ if self.in_use.lock().ptr_eq(&store) => self.fail(error),
            _ => {}
        }
    }

    fn hand_to_core(self: &Arc<Self>, store: Arc<DiskStore>) {
        let mut in_use = self.in_use.lock();
        *in_use = Arc::downgrade(&store);
        self.mailbox.post(Event::Input(Input::StoreReplaced(self.watch(store))));
    }
}
