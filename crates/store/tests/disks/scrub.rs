//! A scrub finds damage in a folder that is in use, and finds none where there is none.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_base::Direction;
use tidemark_core::{DiskError, Log, LogIndex, LogWrite, Store};
use tidemark_store::{DataFolder, DiskStore};

use crate::support::*;

fn scrub_store(folder: &DataFolder) -> Result<(), DiskError> {
    DiskStore::scrub(&Arc::downgrade(&folder.store()), &mut drop)
}

fn damaged_entry(folder: &DataFolder) -> Option<u64> {
    folder.log().scrub(&mut drop).unwrap().map(|damage| damage.entry.0)
}

/// The segment that holds a numbered entry, and a place in the entry's data.
fn find_entry(path: &Path, index: u64) -> (PathBuf, u64) {
    let data = &numbered_entry(index).entries[0].data;
    // Not the store's files, which come and go while it is open.
    let path = path.join("raft-log");
    let mut segments = read_files(&path).into_iter();
    let start_in = |bytes: &[u8]| bytes.windows(data.len()).position(|window| window == data);
    segments.find_map(|(name, bytes)| Some((path.join(name), start_in(&bytes)? as u64 + 100))).unwrap()
}

fn with_numbered_history(path: &Path, entries: u64) -> DataFolder {
    let folder = open(path);
    for index in 1..=entries {
        folder.log().write(&[numbered_entry(index)]).unwrap();
        folder.store().write(&numbered_batch(index)).unwrap();
    }
    folder.store().flush().unwrap();
    folder
}

fn trim(folder: &DataFolder, index: u64) {
    folder.log().write(&[LogWrite { trim: Some(id(1, index)), ..LogWrite::default() }]).unwrap();
}

#[test]
fn damage_anywhere_in_the_store_is_found_although_the_cache_hides_it() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    let store = folder.store();
    store.write(&rows((0..2_000).map(|number| (key(number), version(1, Some("row")))))).unwrap();
    store.collect().unwrap();
    let count_rows = || gather(usize::MAX, |visit| store.scan(&TABLE.span(), at(1), Direction::Forward, visit));
    assert_eq!(count_rows().unwrap().len(), 2_000);
    assert_eq!(scrub_store(&folder), Ok(()));

    let is_needed = |name: &str| name.ends_with(".sst") || name.contains("MANIFEST") || name.ends_with("CURRENT");
    let files = read_files(path.path()).into_iter().filter(|(name, _)| is_needed(name.to_str().unwrap()));
    for (name, bytes) in files.collect::<Vec<_>>() {
        for offset in (0..bytes.len() as u64).step_by(bytes.len() / 23 + 1) {
            flip_bit(&path.path().join(&name), offset);
            assert!(matches!(scrub_store(&folder), Err(DiskError::Corrupt(_))), "{name:?} at {offset}");
            assert_eq!(count_rows().unwrap().len(), 2_000);
            flip_bit(&path.path().join(&name), offset);
        }
    }
    assert_eq!(scrub_store(&folder), Ok(()));

    let table = read_files(path.path()).into_keys().find(|name| name.extension().is_some_and(|end| end == "sst"));
    fs::remove_file(path.path().join(table.unwrap())).unwrap();
    assert!(matches!(scrub_store(&folder), Err(DiskError::Corrupt(_))));
}

#[test]
fn files_that_are_compacted_or_trimmed_under_a_scrub_are_not_taken_for_damage() {
    let path = tempfile::tempdir().unwrap();
    let folder = with_numbered_history(path.path(), 60);
    let mut last = 60;
    let mut carry_on = |_| {
        for index in last + 1..=last + 45 {
            folder.log().write(&[numbered_entry(index)]).unwrap();
            folder.store().write(&numbered_batch(index)).unwrap();
        }
        last += 45;
        folder.store().collect().unwrap();
        trim(&folder, last - 30);
    };
    for _ in 0..2 {
        assert_eq!(DiskStore::scrub(&Arc::downgrade(&folder.store()), &mut carry_on), Ok(()));
        assert!(folder.log().scrub(&mut carry_on).unwrap().is_none());
    }
}

#[test]
fn damage_in_the_log_is_found_and_does_no_harm_once_it_is_trimmed() {
    for index in [1, 19, 20, 21, 45, 60] {
        let path = tempfile::tempdir().unwrap();
        let folder = with_numbered_history(path.path(), 60);
        assert_eq!(damaged_entry(&folder), None);
        let (segment, offset) = find_entry(path.path(), index);
        let byte = || std::fs::read(&segment).unwrap()[offset as usize];
        let sound = byte();
        flip_bit(&segment, offset);
        assert_eq!(damaged_entry(&folder), Some(index));

        trim(&folder, index - 1);
        // Each write puts the log's last block down again from memory, which mends it.
        if index == 60 && byte() == sound {
            flip_bit(&segment, offset);
        }
        assert_eq!(damaged_entry(&folder), Some(index));
        assert!(try_open(write_files(&read_files(path.path())).path()).is_err_and(|error| error.is_corrupt()));
        trim(&folder, index);
        assert_eq!(damaged_entry(&folder), None);
        drop(folder);
        assert_eq!(check_numbered(&open(path.path())), Ok((60, 60)), "entry {index}");
    }
}

#[test]
fn the_log_leaves_a_segment_whose_header_is_damaged() {
    let path = tempfile::tempdir().unwrap();
    let folder = with_numbered_history(path.path(), 5);
    flip_bit(&find_entry(path.path(), 5).0, 6);
    assert_eq!(damaged_entry(&folder), Some(5));
    // It can move on only once the next segment has been made, on another thread.
    let mut last = 5;
    while let Some(entry) = damaged_entry(&folder) {
        trim(&folder, entry);
        last += 1;
        folder.log().write(&[numbered_entry(last)]).unwrap();
        folder.store().write(&numbered_batch(last)).unwrap();
    }
    assert!(folder.log().state().unwrap().trimmed.index < LogIndex(last));
    drop(folder);
    assert_eq!(check_numbered(&open(path.path())), Ok((last, last)));
}
