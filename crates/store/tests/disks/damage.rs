//! Whatever is done to its files, a folder gives a prefix of its history or says that it is corrupt.

use std::path::PathBuf;
use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use tidemark_core::{LogWrite, Part};
use tidemark_store::{DataFolder, Identity};

use crate::support::*;

const ENTRIES_AN_AGE: u64 = 50;

/// The files of one folder at three ages.
static AGES: LazyLock<[Files; 3]> = LazyLock::new(|| {
    let path = tempfile::tempdir().unwrap();
    [0, 1, 2].map(|age| {
        let folder = open(path.path());
        for index in (1..=ENTRIES_AN_AGE).map(|index| age * ENTRIES_AN_AGE + index) {
            folder.log().write(&[LogWrite { trim: Some(id(1, age * 30)), ..numbered_entry(index) }]).unwrap();
            folder.store().write(&numbered_batch(index)).unwrap();
            if index % 20 == 0 {
                folder.store().flush().unwrap();
            }
        }
        drop(folder);
        read_files(path.path())
    })
});

#[derive(Clone, Debug)]
enum Harm {
    Remove,
    Truncate(Index),
    Flip(Index),
    ZeroSector(Index),
    /// Puts back one file from an earlier age, or all in the same folder as it.
    Restore {
        age: usize,
        is_whole_folder: bool,
    },
}

fn harm() -> impl Strategy<Value = Harm> {
    prop_oneof![
        Just(Harm::Remove),
        any::<Index>().prop_map(Harm::Truncate),
        any::<Index>().prop_map(Harm::Flip),
        any::<Index>().prop_map(Harm::ZeroSector),
        (0..2usize, any::<bool>()).prop_map(|(age, is_whole_folder)| Harm::Restore { age, is_whole_folder }),
    ]
}

fn inflict(files: &mut Files, target: Index, harm: Harm) {
    let pick = |files: &Files| files.keys().nth(target.index(files.len())).unwrap().clone();
    let bytes = files.get_mut(&pick(files)).unwrap();
    let length = bytes.len().max(1);
    match harm {
        Harm::Remove => drop(files.remove(&pick(files))),
        Harm::Truncate(place) => bytes.truncate(place.index(length)),
        Harm::Flip(place) => bytes.iter_mut().skip(place.index(length)).take(1).for_each(|byte| *byte ^= 4),
        Harm::ZeroSector(place) => {
            bytes.iter_mut().skip(place.index(length) & !511).take(512).for_each(|byte| *byte = 0)
        }
        Harm::Restore { age, is_whole_folder } => {
            let chosen = pick(&AGES[age]);
            let is_restored = |path: &PathBuf| *path == chosen || is_whole_folder && path.parent() == chosen.parent();
            files.retain(|path, _| !is_restored(path));
            files.extend(AGES[age].clone().into_iter().filter(|(path, _)| is_restored(path)));
        }
    }
}

/// The ends of the store and of the log, or `None` if the folder is corrupt.
fn survey(files: &Files) -> Option<(u64, u64)> {
    let path = write_files(files);
    match try_open(path.path()).and_then(|folder| Ok(check_numbered(&folder)?)) {
        Ok(ends) => Some(ends),
        Err(error) if error.is_corrupt() => {
            DataFolder::set_aside(path.path(), &identity(), Part::Everything).unwrap();
            assert_eq!(check_numbered(&open(path.path())), Ok((0, 0)));
            None
        }
        Err(error) => panic!("neither data nor corruption: {error}"),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, max_shrink_iters: 100, ..Default::default() })]

    #[test]
    fn damage_never_gives_wrong_data(harms in prop::collection::vec((any::<Index>(), harm()), 1..4)) {
        let mut files = AGES[2].clone();
        harms.into_iter().for_each(|(target, harm)| inflict(&mut files, target, harm));
        survey(&files);
    }
}

#[test]
fn a_manifest_that_is_cut_anywhere_never_gives_wrong_data() {
    let mut files = AGES[2].clone();
    let manifest = files.keys().find(|path| path.to_str().unwrap().contains("MANIFEST")).unwrap().clone();
    for length in (0..files[&manifest].len()).rev().step_by(41) {
        files.get_mut(&manifest).unwrap().truncate(length);
        survey(&files);
    }
}

#[test]
fn only_the_last_frame_of_the_log_may_be_torn() {
    let last = 3 * ENTRIES_AN_AGE;
    assert_eq!(survey(&AGES[2]), Some((last, last)));
    for index in last - 30..=last {
        let mut files = AGES[2].clone();
        let data = &numbered_entry(index).entries[0].data;
        let is_segment = |path: &PathBuf| path.starts_with("raft-log");
        let mut segments = files.iter_mut().filter(|(path, _)| is_segment(path)).map(|(_, bytes)| bytes);
        let byte = segments.find_map(|bytes| {
            let start = bytes.windows(data.len()).position(|window| window == data)?;
            bytes.get_mut(start + 100)
        });
        *byte.unwrap() ^= 1;
        assert_eq!(survey(&files), (index == last).then_some((last, last - 1)), "entry {index}");
        if index == last {
            let path = write_files(&files);
            open(path.path()).log().write(&[numbered_entry(last), numbered_entry(last + 1)]).unwrap();
            assert_eq!(check_numbered(&open(path.path())), Ok((last, last + 1)));
        }
    }
}

#[test]
fn a_manifest_record_of_the_wrong_type_is_corrupt_and_does_not_hang() {
    const HEADER_BYTES: usize = 7;
    let mut files = AGES[2].clone();
    let (_, manifest) = files.iter_mut().find(|(path, _)| path.to_str().unwrap().contains("MANIFEST")).unwrap();
    let second_record = HEADER_BYTES + usize::from(u16::from_le_bytes([manifest[4], manifest[5]]));
    manifest[second_record + HEADER_BYTES - 1] ^= 4;
    assert_eq!(survey(&files), None);
}

/// A folder whose store has been flushed after every 15 of 30 entries, and whose log starts after `trimmed`.
fn folder_of(identity: &Identity, trimmed: u64) -> Files {
    let path = tempfile::tempdir().unwrap();
    let folder = DataFolder::open(path.path(), identity, MEMORY_BYTES).unwrap();
    for index in 1..=30 {
        folder.log().write(&[numbered_entry(index)]).unwrap();
        folder.store().write(&numbered_batch(index)).unwrap();
        if index % 15 == 0 {
            folder.store().flush().unwrap();
        }
    }
    folder.log().write(&[LogWrite { trim: Some(id(1, trimmed)), ..numbered_entry(31) }]).unwrap();
    drop(folder);
    read_files(path.path())
}

fn lone_identity() -> Identity {
    let mut identity = identity();
    identity.placement.sites[0].1 = 1;
    identity
}

#[test]
fn a_manifest_that_passes_for_an_older_one_costs_no_file_that_the_log_cannot_make_again() {
    for identity in [lone_identity(), identity()] {
        let sound = folder_of(&identity, 30);
        let manifest = sound.keys().rfind(|path| path.to_str().unwrap().contains("MANIFEST")).unwrap();
        let (mut start, mut refusals) = (0, 0);
        while let Some(&[low, high]) = sound[manifest].get(start + 4..start + 6) {
            let mut files = sound.clone();
            files.get_mut(manifest).unwrap()[start + 5] ^= 0x40;
            let path = write_files(&files);
            match DataFolder::open(path.path(), &identity, MEMORY_BYTES) {
                Ok(folder) => assert_eq!(folder.store().applied().0, 30, "at byte {start}"),
                Err(error) => {
                    assert!(error.is_corrupt(), "{error}");
                    let after = read_files(path.path());
                    let mut store = files.iter().filter(|(path, _)| path.starts_with("store-1"));
                    assert!(store.all(|(path, bytes)| after.get(path) == Some(bytes)), "at byte {start}");
                    refusals += 1;
                }
            }
            start += 7 + usize::from(u16::from_le_bytes([low, high]));
        }
        assert!(refusals > 0);
    }
}

#[test]
fn a_sites_only_node_does_not_open_a_log_that_is_behind_its_store() {
    for (identity, is_alone) in [(lone_identity(), true), (identity(), false)] {
        let path = write_files(&folder_of(&identity, 10));
        let open = || DataFolder::open(path.path(), &identity, MEMORY_BYTES);
        open().unwrap().store().write(&numbered_batch(31)).unwrap();
        open().unwrap().store().write(&numbered_batch(32)).unwrap();
        assert_eq!(open().is_err_and(|error| error.to_string().contains("ends at 31")), is_alone);
    }
}

#[test]
fn a_damaged_spare_is_made_anew_and_a_segment_that_has_been_used_is_not() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    let [used, spare] = [2, 3].map(|number| PathBuf::from(format!("raft-log/{number:012}.segment")));
    let has_frame = || std::fs::read(path.path().join(&used)).is_ok_and(|it| it[4096..].iter().any(|&byte| byte != 0));
    let last = (1..).find(|&index| folder.log().write(&[numbered_entry(index)]).map(|()| has_frame()).unwrap());
    while !path.path().join(&spare).exists() {
        std::thread::yield_now();
    }
    drop(folder);
    for length in [0, 10, 4096, 5000] {
        let mut files = read_files(path.path());
        files.get_mut(&spare).unwrap().truncate(length);
        assert_eq!(survey(&files), Some((0, last.unwrap())), "{length} bytes");
        files.remove(&spare);
        files.get_mut(&used).unwrap().truncate(length);
        assert_eq!(survey(&files), None, "{length} bytes");
    }
}

#[test]
fn a_segment_that_is_shorter_than_it_was_made_is_no_torn_write() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    // The first segment grows as it is written. The second is made whole, in the background.
    let second = path.path().join("raft-log/000000000002.segment");
    let has = |index| {
        let data = &numbered_entry(index).entries[0].data;
        std::fs::read(&second).ok()?.windows(data.len()).position(|window| window == data)
    };
    let offset = (1..).find_map(|index| folder.log().write(&[numbered_entry(index)]).map(|()| has(index)).unwrap());
    drop(folder);
    let mut files = read_files(path.path());
    files.get_mut(second.strip_prefix(path.path()).unwrap()).unwrap().truncate(offset.unwrap());
    files.retain(|path, _| !path.ends_with("000000000003.segment"));
    assert_eq!(survey(&files), None);
}
