//! A node's data folder.
//!
//! ```text
//! tidemark-identity     whose data this is
//! tidemark-unfinished   present while the folder is being made: all else is then rubbish
//! tidemark-corrupt      says what damage a running node found
//! raft-log/             segment files, and an empty `stopped` after a graceful stop
//! store-7/              RocksDB; the highest number is the node's store
//! scratch-3/            a snapshot on its way in or out
//! damaged-1/            all of the above, set aside until the site is known to have all that it held
//! damaged-store-1/      a store alone, set aside likewise
//! stalls/               the flight recorder's files, which are no part of the data
//! ```
//!
//! Whatever is set aside gets the next number, and never replaces what was set aside before. Other names are left alone.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidemark_base::{Format, Formats};
use tidemark_core::{DiskError, Log, LogIndex, LogState, LostLog, Part, SnapshotPoint};

use crate::budget::{Budget, MEMORY_BYTES_DEFAULT};
use crate::error::{At, corrupt};
use crate::files::{self, FolderLock, Scratch};
use crate::injected::Fault;
use crate::uncached::unreadable;
use crate::{Checkpoint, DiskLog, DiskStore, Identity, IncomingSnapshot, OpenError, StagedSnapshot};

const IDENTITY: &str = "tidemark-identity";
const UNFINISHED: &str = "tidemark-unfinished";
const CORRUPT: &str = "tidemark-corrupt";
const LOG: &str = "raft-log";
const STORE: &str = "store-";
const SCRATCH: &str = "scratch-";
const DAMAGED: &str = "damaged-";
const DAMAGED_STORE: &str = "damaged-store-";
pub const STALLS: &str = "stalls";
/// Present while data is being moved, which makes the rest corrupt.
const SETTING_ASIDE: &str = "damaged.tmp";

/// The folder stays locked until this, and every store and log that came from it, has been dropped.
pub struct DataFolder {
    path: PathBuf,
    /// As in the file.
    identity: Identity,
    format: Mutex<Format>,
    budget: Budget,
    current: Mutex<Generation>,
    log: Arc<DiskLog>,
    scratch_count: AtomicU64,
    lock: Arc<FolderLock>,
}

/// A store, and the number in the name of its folder. Each snapshot that is installed gets the next.
struct Generation {
    number: u64,
    store: Arc<DiskStore>,
}

/// Data that was set aside and is no longer needed. Dropping this deletes it, which may take long.
pub struct Discarded {
    _folders: Vec<Scratch>,
}

impl DataFolder {
    /// Opens the folder, or makes it if it is missing or empty. All that it holds is then durable.
    ///
    /// If there is no room to open the store for writing, it can still be read, and its writes are refused as on any
    /// full disk. The rest of the site may be waiting to hear what this node's log holds.
    pub fn open(path: &Path, identity: &Identity, memory_bytes: usize) -> Result<Self, OpenError> {
        files::create_durably(path)?;
        let lock = Arc::new(FolderLock::take(path)?);
        let budget = Budget::new(memory_bytes);
        if inspect(path, identity)? == Contents::Nothing {
            create(path, identity, &budget)?;
        }
        let names = files::names_in(path)?;
        let generation = highest(STORE, &names);
        // The last run may have died just after it renamed a snapshot into place.
        files::sync(path)?;
        let remove_all = |is_stale: &dyn Fn(&str) -> bool| {
            names.iter().filter(|name| is_stale(name)).try_for_each(|name| files::remove(&path.join(name)))
        };
        remove_all(&|name| number_after(SCRATCH, name).is_some())?;
        let stored = fs::read(path.join(IDENTITY)).map_err(|error| unreadable(&path.join(IDENTITY), error))?;
        let (identity, found) = Identity::read_with_format(path, &stored)?;
        let format = found.max(Formats::KNOWN.oldest);
        if found < format {
            write_identity(path, &identity, format, 0)?;
        }

        let log = DiskLog::open(&path.join(LOG), budget.segment_bytes, lock.clone())?;
        log.forget_withdrawn_stop();
        if generation == 0 {
            return Err(OpenError::Store(corrupt(path, "has lost its store")));
        }
        let (store_path, log_state) = (store_path(path, generation), log.state()?);
        let read_only = DiskStore::open_read_only(&store_path, &budget, lock.clone());
        let checked = read_only.and_then(|store| check_against_log(&store, &log_state, identity.site_size() == 1));
        checked.map_err(OpenError::Store)?;
        remove_all(&|name| number_after(STORE, name).is_some_and(|old| old < generation))?;
        let store = open_store(&store_path, &budget, &lock).map_err(OpenError::Store)?;
        let current = Mutex::new(Generation { number: generation, store: Arc::new(store) });
        let (format, log) = (Mutex::new(format), Arc::new(log));
        Ok(Self { path: path.into(), identity, format, budget, current, log, scratch_count: AtomicU64::new(0), lock })
    }

    /// Makes a folder for a restore to write to. Until [`Self::finish_filling`], it counts as empty to whoever opens it next.
    pub fn begin_filling(path: &Path, identity: &Identity, memory_bytes: usize) -> Result<Self, OpenError> {
        if path.exists() && inspect(path, identity)? == Contents::Data {
            let reason = "has a node's data; restore into an empty or new folder".into();
            return Err(OpenError::Refused { path: path.into(), reason });
        }
        let folder = Self::open(path, identity, memory_bytes)?;
        files::write_durably(path, UNFINISHED, b"")?;
        Ok(folder)
    }

    pub fn finish_filling(self, first: &tidemark_core::LogWrite) -> Result<(), DiskError> {
        self.store().flush()?;
        self.log.write(std::slice::from_ref(first))?;
        files::remove(&self.path.join(UNFINISHED))?;
        files::sync(&self.path)
    }

    pub fn is_made(path: &Path) -> bool {
        let is_trace = |name: &String| is_ours(name) || name.starts_with("damaged");
        !path.join(UNFINISHED).exists() && files::names_in(path).is_ok_and(|names| names.iter().any(is_trace))
    }

    /// Says whether `open` would object to the folder for whose it is, or for its format. It changes nothing.
    pub fn check_identity(path: &Path, identity: &Identity) -> Result<(), OpenError> {
        match fs::read(path.join(IDENTITY)).map(|stored| identity.check(path, &stored)) {
            Ok(Err(error)) if !error.is_corrupt() => Err(error),
            _ => Ok(()),
        }
    }

    /// Moves `part` out of the way in a folder that is not open, unless it is someone else's. That part then opens empty.
    pub fn set_aside(path: &Path, identity: &Identity, part: Part) -> Result<(), OpenError> {
        let _lock = FolderLock::take(path)?;
        match (inspect(path, identity), part) {
            (Err(error), _) if !error.is_corrupt() && !error.is_foreign() => Err(error),
            (_, Part::Everything) => Ok(set_aside(path)?),
            (_, Part::Store) => {
                let draft = Scratch(path.join(format!("{SCRATCH}0")));
                DiskStore::create(&draft.0, &Budget::new(MEMORY_BYTES_DEFAULT))?;
                let generation = highest(STORE, &files::names_in(path)?);
                set_store_aside(path, generation)?;
                fs::rename(&draft.0, store_path(path, generation + 1)).at(path)?;
                Ok(files::sync(path)?)
            }
        }
    }

    /// Sets the store aside as damaged, and makes an empty one the node's store, durably. Reads of the old one may fail.
    ///
    /// The new one is made first, so that nothing has changed if there is no room for it.
    pub fn replace_damaged_store(&self) -> Result<Arc<DiskStore>, DiskError> {
        let draft = self.scratch();
        DiskStore::create(&draft.0, &self.budget)?;
        let generation = self.current.lock().number;
        set_store_aside(&self.path, generation)?;
        self.replace_store(draft)
    }

    /// The folders of this kind that have been set aside.
    pub fn set_aside_folders(&self, part: Part) -> Result<Vec<PathBuf>, DiskError> {
        let prefix = if part == Part::Store { DAMAGED_STORE } else { DAMAGED };
        let names = files::names_in(&self.path)?.into_iter().filter(|name| number_after(prefix, name).is_some());
        Ok(names.map(|name| self.path.join(name)).collect())
    }

    /// What can still be told of each log that has been set aside, from that log and from the store beside it.
    pub fn lost_logs(&self) -> Result<Vec<LostLog>, DiskError> {
        let folders = self.set_aside_folders(Part::Everything)?;
        let trace_in_store = |folder: &Path| {
            let path = store_path(folder, highest(STORE, &files::names_in(folder)?));
            SnapshotPoint::trace_of_log(&DiskStore::open_read_only(&path, &self.budget, self.lock.clone())?)
        };
        let salvage = |folder: &PathBuf| {
            let identity = fs::read(folder.join(IDENTITY)).ok().and_then(|text| Identity::read(folder, &text).ok());
            match identity.is_some_and(|identity| identity.cluster != self.identity.cluster) {
                true => LostLog { is_foreign: true, ..LostLog::default() },
                false => DiskLog::salvage(&folder.join(LOG)).merge(trace_in_store(folder).unwrap_or_default()),
            }
        };
        Ok(folders.iter().map(salvage).collect())
    }

    /// Gives up all of this kind that has been set aside. Each folder goes whole or not at all, even over a crash.
    pub fn discard_set_aside(&self, part: Part) -> Result<Discarded, DiskError> {
        let mut folders = Vec::new();
        for folder in self.set_aside_folders(part)? {
            let scratch = self.scratch();
            fs::rename(&folder, &scratch.0).at(&folder)?;
            folders.push(scratch);
        }
        files::sync(&self.path)?;
        Ok(Discarded { _folders: folders })
    }

    /// The store and the log write their own files in no later format than this.
    pub fn format(&self) -> Format {
        *self.format.lock()
    }

    /// Makes programs that do not know `format` refuse the folder.
    pub fn raise_format(&self, format: Format) -> Result<(), DiskError> {
        let mut marked = self.format.lock();
        if *marked < format {
            write_identity(&self.path, &self.identity, format, self.scratch_count.fetch_add(1, Ordering::Relaxed))?;
            *marked = format;
        }
        Ok(())
    }

    /// Takes back the last graceful stop, durably and without needing room.
    pub fn withdraw_stop(&self) -> Result<(), DiskError> {
        self.log.withdraw_stop()
    }

    /// Makes every later `open` report corruption, for damage that is found while running.
    pub fn condemn(&self, reason: &str) -> Result<(), DiskError> {
        files::write_durably(&self.path, CORRUPT, reason.as_bytes())
    }

    /// The current store. It changes at [`DataFolder::install`].
    pub fn store(&self) -> Arc<DiskStore> {
        self.current.lock().store.clone()
    }

    pub fn log(&self) -> Arc<DiskLog> {
        self.log.clone()
    }

    /// The room that is left on the disk.
    pub fn free_bytes(&self) -> Result<u64, DiskError> {
        if Fault::Full.is_in_force() {
            return Ok(0);
        }
        let disk = rustix::fs::statvfs(&self.path).map_err(Into::into).at(&self.path)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Flushes the store and freezes a copy, which lasts until it is dropped.
    pub fn checkpoint(&self) -> Result<Checkpoint, DiskError> {
        let scratch = self.scratch();
        self.store().link_into(&scratch.0)?;
        Checkpoint::new(scratch)
    }

    /// Starts to receive another node's checkpoint. Dropping the result discards what has come.
    pub fn receive(&self) -> Result<IncomingSnapshot, DiskError> {
        IncomingSnapshot::new(self.scratch(), self.budget.clone(), self.lock.clone())
    }

    /// Makes the snapshot this node's store, durably. The old one stays readable until its last handle is dropped.
    ///
    /// A crash before the log is reset leaves a store that is ahead of the log.
    pub fn install(&self, snapshot: StagedSnapshot) -> Result<Arc<DiskStore>, DiskError> {
        self.replace_store(snapshot.close())
    }

    /// Makes this node's store a copy of another's on the same disk, durably.
    pub fn copy_store_of(&self, other: &Self) -> Result<(), DiskError> {
        let scratch = self.scratch();
        other.store().link_into(&scratch.0)?;
        // Nodes that shared a file's blocks could not repair each other.
        for name in files::names_in(&scratch.0)? {
            let path = scratch.0.join(name);
            let contents = fs::read(&path).at(&path)?;
            fs::remove_file(&path).and_then(|()| fs::write(&path, contents)).at(&path)?;
            files::sync(&path)?;
        }
        files::sync(&scratch.0)?;
        self.replace_store(scratch).map(drop)
    }

    /// Only one thread replaces the store, so the others need not wait for the disk meanwhile.
    fn replace_store(&self, scratch: Scratch) -> Result<Arc<DiskStore>, DiskError> {
        let number = self.current.lock().number + 1;
        let path = store_path(&self.path, number);
        fs::rename(&scratch.0, &path).at(&path)?;
        let opened = files::sync(&self.path).and_then(|()| open_store(&path, &self.budget, &self.lock));
        // After the rename there is no going on with the old store: the next run would not use it.
        let store = Arc::new(opened.map_err(|error| DiskError::Failed(format!("while replacing the store: {error}")))?);
        let old = std::mem::replace(&mut *self.current.lock(), Generation { number, store: store.clone() });
        old.store.retire();
        Ok(store)
    }

    fn scratch(&self) -> Scratch {
        Scratch(self.path.join(format!("{SCRATCH}{}", self.scratch_count.fetch_add(1, Ordering::Relaxed))))
    }
}

#[derive(PartialEq)]
enum Contents {
    Nothing,
    Data,
}

/// Changes nothing.
fn inspect(path: &Path, identity: &Identity) -> Result<Contents, OpenError> {
    let names = files::names_in(path)?;
    let has = |wanted: &str| names.iter().any(|name| name == wanted);
    let read = |name: &str| fs::read(path.join(name)).map_err(|error| unreadable(&path.join(name), error));
    if has(UNFINISHED) {
        return Ok(Contents::Nothing);
    }
    if has(IDENTITY) {
        identity.check(path, &read(IDENTITY)?)?;
    }
    if has(SETTING_ASIDE) {
        return Err(corrupt(path, "was being set aside as damaged").into());
    }
    if has(IDENTITY) {
        if has(CORRUPT) {
            let reason = String::from_utf8_lossy(&read(CORRUPT)?).into_owned();
            return Err(corrupt(path, format!("was found to be damaged: {reason}")).into());
        }
        return Ok(Contents::Data);
    }
    let is_set_aside = |name: &str| [DAMAGED, DAMAGED_STORE].iter().any(|prefix| number_after(prefix, name).is_some());
    let is_foreign = |name: &&String| !is_ours(name) && !["lost+found", STALLS].contains(&name.as_str());
    // Data is set aside only in a folder that is known to be a node's.
    if let Some(name) = names.iter().find(is_foreign).filter(|_| !names.iter().any(|name| is_set_aside(name))) {
        let reason = format!("is not a Tidemark data folder, and holds {name:?}; choose an empty or new folder");
        return Err(OpenError::Refused { path: path.into(), reason });
    }
    match names.iter().any(|name| is_ours(name)) {
        true => Err(corrupt(path, "has lost its identity file").into()),
        false => Ok(Contents::Nothing),
    }
}

/// With no room to open it for writing, it can still be read, and refuses writes as on any full disk.
fn open_store(path: &Path, budget: &Budget, lock: &Arc<FolderLock>) -> Result<DiskStore, DiskError> {
    match DiskStore::open(path, budget, lock.clone()) {
        Err(DiskError::Full(reason)) => {
            tracing::warn!(reason, "there is no room to open the store for writing; waiting for room on the disk");
            Ok(DiskStore::open_read_only(path, budget, lock.clone())?.awaiting_room(reason))
        }
        opened => opened,
    }
}

/// Opening a store for writing deletes the table files that its manifest does not name. A manifest that is damaged near
/// its end passes for an older one, and those files are then sound, and needed unless the log can make them again.
fn check_against_log(store: &DiskStore, log: &LogState, is_alone: bool) -> Result<(), DiskError> {
    let (saved, applied) = (SnapshotPoint::of(store)?.index(), store.applied());
    let replay_from = if saved == LogIndex(0) { applied } else { saved };
    if replay_from < log.trimmed.index {
        let (named, names) = (store.tables()?, files::names_in(store.path())?);
        if is_alone || names.iter().any(|name| name.ends_with(".sst") && !named.contains(name)) {
            return Err(corrupt(store.path(), "has rows that are older than the start of the log; see its manifest"));
        }
    }
    // A member of a larger site may apply what only the others have synced, and gets those entries from them.
    if is_alone && applied > log.last.index {
        let (applied, last) = (applied.0, log.last.index.0);
        let what = format!("shows that entries up to {applied} were committed, but the log beside it ends at {last}");
        return Err(corrupt(store.path(), what));
    }
    Ok(())
}

fn create(path: &Path, identity: &Identity, budget: &Budget) -> Result<(), DiskError> {
    files::write_durably(path, UNFINISHED, b"")?;
    remove_rubbish(path)?;
    DiskLog::create(&path.join(LOG))?;
    DiskStore::create(&store_path(path, 1), budget)?;
    files::write_durably(path, IDENTITY, identity.to_text(Formats::KNOWN.oldest).as_bytes())?;
    files::remove(&path.join(UNFINISHED))?;
    files::sync(path)
}

/// A crash leaves the old file or the new.
fn write_identity(path: &Path, identity: &Identity, format: Format, draft_number: u64) -> Result<(), DiskError> {
    let (file, draft) = (path.join(IDENTITY), format!("{SCRATCH}{draft_number}"));
    let scratch = Scratch(path.join(&draft));
    files::write_durably(path, &draft, identity.to_text(format).as_bytes())?;
    fs::rename(&scratch.0, &file).at(&file)?;
    files::sync(path)
}

/// After a crash at any step, doing it again finishes it.
fn set_aside(path: &Path) -> Result<(), DiskError> {
    let aside = path.join(SETTING_ASIDE);
    files::create_durably(&aside)?;
    for name in files::names_in(path)?.iter().filter(|name| is_ours(name)) {
        match number_after(SCRATCH, name) {
            Some(_) => files::remove(&path.join(name))?,
            None => fs::rename(path.join(name), aside.join(name)).at(&aside)?,
        }
    }
    files::sync(&aside)?;
    files::sync(path)?;
    fs::rename(&aside, next_folder(path, DAMAGED)?).at(&aside)?;
    files::sync(path)
}

/// A crash before the next store is in place leaves a folder that has lost its store, and the cure for that is the same.
fn set_store_aside(path: &Path, generation: u64) -> Result<(), DiskError> {
    let store = store_path(path, generation);
    if store.exists() {
        fs::rename(&store, next_folder(path, DAMAGED_STORE)?).at(&store)?;
    }
    // Or a crash could leave it beside its successor, to be deleted as stale.
    files::sync(path)
}

fn next_folder(path: &Path, prefix: &str) -> Result<PathBuf, DiskError> {
    Ok(path.join(format!("{prefix}{}", highest(prefix, &files::names_in(path)?) + 1)))
}

/// Zero if no name has this prefix.
fn highest(prefix: &str, names: &[String]) -> u64 {
    names.iter().filter_map(|name| number_after(prefix, name)).max().unwrap_or(0)
}

/// All that an earlier creation, which was cut short, has left.
fn remove_rubbish(path: &Path) -> Result<(), DiskError> {
    let names = files::names_in(path)?;
    let mut rubbish = names.iter().filter(|&name| is_ours(name) && name != UNFINISHED);
    rubbish.try_for_each(|name| files::remove(&path.join(name)))?;
    files::sync(path)
}

fn is_ours(name: &str) -> bool {
    [IDENTITY, UNFINISHED, CORRUPT, LOG].contains(&name)
        || [STORE, SCRATCH].iter().any(|prefix| number_after(prefix, name).is_some())
}

fn number_after(prefix: &str, name: &str) -> Option<u64> {
    // RocksDB makes a checkpoint under this suffix, and then renames it.
    name.strip_prefix(prefix)?.trim_end_matches(".tmp").parse().ok()
}

fn store_path(folder: &Path, generation: u64) -> PathBuf {
    folder.join(format!("{STORE}{generation}"))
}
