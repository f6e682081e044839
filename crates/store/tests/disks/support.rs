//! Small folders, and a numbered history that can be checked from its length alone.

use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, OwnerId, PlacementSpec, Position, Rank, Span, TableId, Tick};
use tidemark_core::{Batch, DiskError, EntryId, Log, LogEntry, LogIndex, LogWrite, RecordWrite, Store, Term, Version};
use tidemark_store::{DataFolder, Identity, OpenError, StagedSnapshot};

/// The least budget, so that segments roll and caches overflow soon.
pub const MEMORY_BYTES: usize = 4 << 20;
pub const TABLE: Fragment = Fragment { table: TableId { layout: LayoutId::PRIVATE, serial: 255 }, owner: OwnerId(255) };

pub fn identity() -> Identity {
    let sites = vec![("SGSIN".into(), 3), ("NLRTM".into(), 3)];
    Identity {
        cluster: Some("ours".into()),
        node: "SGSIN-1".into(),
        placement: PlacementSpec { sites, ..Default::default() },
    }
}

pub fn try_open(path: &Path) -> Result<DataFolder, OpenError> {
    DataFolder::open(path, &identity(), MEMORY_BYTES)
}

pub fn open(path: &Path) -> DataFolder {
    try_open(path).unwrap()
}

pub fn at(tick: u64) -> Position {
    Position { tick: Tick(tick), rank: Rank(1), counter: 1 }
}

pub fn key(number: u64) -> Bytes {
    TABLE.key(&number.to_be_bytes())
}

pub fn version(tick: u64, value: Option<&str>) -> Version {
    Version { position: at(tick), number: tick, value: value.map(|text| text.to_owned().into()) }
}

pub fn rows(versions: impl IntoIterator<Item = (Bytes, Version)>) -> Batch {
    Batch { versions: versions.into_iter().collect(), ..Default::default() }
}

pub fn id(term: u64, index: u64) -> EntryId {
    EntryId { term: Term(term), index: LogIndex(index) }
}

/// Entry `index` of a history that tests can make again from the numbers alone.
pub fn numbered_entry(index: u64) -> LogWrite {
    let data = index.to_le_bytes().repeat(400 + index as usize % 7).into();
    LogWrite { entries: vec![LogEntry { id: id(1, index), data }], ..Default::default() }
}

/// The effects of that entry.
pub fn numbered_batch(index: u64) -> Batch {
    let record = RecordWrite::Put { key: "last".into(), value: index.to_string().into() };
    let versions = vec![(key(index), version(index, Some("row")))];
    Batch { applied: LogIndex(index), versions, records: vec![record], ..Default::default() }
}

/// Checks that both disks hold a prefix of the numbered history. Returns the ends of the store and of the log.
pub fn check_numbered(folder: &DataFolder) -> Result<(u64, u64), DiskError> {
    let (store, log) = (folder.store(), folder.log());
    let (applied, state) = (store.applied().0, log.state()?);
    let expected: Vec<_> = (1..=applied).flat_map(|index| numbered_batch(index).versions).collect();
    assert_eq!(all_versions(&*store)?, expected);
    assert_eq!(store.record(b"last")?, (applied > 0).then(|| applied.to_string().into()));
    let (first, last) = (state.trimmed.index.0 + 1, state.last.index.0);
    let expected: Vec<_> = (first..=last).flat_map(|index| numbered_entry(index).entries).collect();
    assert!(log.entries(LogIndex(first), LogIndex(last + 1), usize::MAX)? == expected);
    Ok((applied, last))
}

pub fn all_versions(store: &dyn Store) -> Result<Vec<(Bytes, Version)>, DiskError> {
    let everything = Span { start: Bytes::new(), end: Bytes::from_static(&[u8::MAX]) };
    gather(usize::MAX, |visit| store.versions(&everything, visit))
}

pub fn gather<T>(
    limit: usize,
    read: impl FnOnce(tidemark_core::Visit<T>) -> Result<(), DiskError>,
) -> Result<Vec<(Bytes, T)>, DiskError> {
    let mut found = Vec::new();
    read(&mut |key, value| {
        found.push((Bytes::copy_from_slice(key), value));
        if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(found)
}

pub fn copy_snapshot(from: &DataFolder, to: &DataFolder) -> StagedSnapshot {
    let (mut checkpoint, mut incoming) = (from.checkpoint().unwrap(), to.receive().unwrap());
    while let Some(chunk) = checkpoint.next_chunk().unwrap() {
        incoming.write(&chunk).unwrap();
    }
    incoming.finish().unwrap()
}

/// Every file under a folder, by its path from there.
pub type Files = std::collections::BTreeMap<PathBuf, Vec<u8>>;

pub fn read_files(folder: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(read_files(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes)));
        } else {
            match fs::read(entry.path()) {
                // An open log prepares its next segment on another thread, and then renames it. An open store deletes old files.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                bytes => drop(files.insert(name, bytes.unwrap())),
            }
        }
    }
    files
}

pub fn write_files(files: &Files) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (path, bytes) in files {
        let path = folder.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    folder
}

/// Damages a file in place, as a disk would, so that whoever has it open sees the damage too.
pub fn flip_bit(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}
