//! A snapshot replaces a store whole, or not at all.

use tidemark_base::{Direction, encoding};
use tidemark_core::{DiskError, LogIndex, Store};
use tidemark_store::Chunk;

use crate::support::*;

#[test]
fn the_old_store_stays_readable_until_its_last_handle_goes() {
    let paths = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, target] = paths.each_ref().map(|path| open(path.path()));
    (1..=3).for_each(|index| source.store().write(&numbered_batch(index)).unwrap());
    let old = target.store();
    old.write(&rows([(key(9), version(9, Some("old")))])).unwrap();
    old.flush().unwrap();

    let staged = copy_snapshot(&source, &target);
    assert_eq!(staged.applied(), LogIndex(3));
    assert_eq!(staged.store().record(b"last").unwrap().unwrap(), "3");
    target.install(staged).unwrap().write(&numbered_batch(4)).unwrap();
    assert_eq!(all_versions(&*old).unwrap(), [(key(9), version(9, Some("old")))]);
    assert_eq!(old.record(b"last").unwrap(), None);
    drop((old, source, target));

    assert_eq!(paths.each_ref().map(|path| path.path().read_dir().unwrap().count()), [3, 3], "nothing is left over");
    assert_eq!(check_numbered(&open(paths[1].path())), Ok((4, 0)));
}

#[test]
fn a_chunk_that_is_lost_repeated_or_damaged_spoils_only_the_snapshot() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    folder.store().write(&numbered_batch(1)).unwrap();
    let mut checkpoint = folder.checkpoint().unwrap();
    let chunks: Vec<_> = std::iter::from_fn(|| checkpoint.next_chunk().unwrap()).collect();
    let receive = |chunks: &[Chunk]| {
        let mut incoming = folder.receive()?;
        chunks.iter().try_for_each(|chunk| incoming.write(chunk))?;
        incoming.finish().map(|staged| staged.applied())
    };
    assert_eq!(receive(&chunks), Ok(LogIndex(1)));
    for place in 0..chunks.len() {
        let (before, after) = (&chunks[..place], &chunks[place + 1..]);
        // Damage that keeps a chunk from being decoded is caught sooner, so this takes the first that does not.
        let bytes = encoding::encode(&chunks[place]);
        let damage_at = |at: usize| encoding::decode(&[&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat()).ok();
        let damaged = vec![(bytes.len() / 2..bytes.len()).find_map(damage_at).unwrap()];
        for instead in [vec![], vec![chunks[place].clone(); 2], damaged] {
            assert!(matches!(receive(&[before, &instead, after].concat()), Err(DiskError::Failed(_))));
        }
    }
    assert_eq!(check_numbered(&folder), Ok((1, 0)));
}

#[test]
fn damage_that_nobody_has_read_yet_is_not_copied() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    folder.store().write(&rows((0..20_000).map(|number| (key(number), version(1, Some("row")))))).unwrap();
    folder.store().collect().unwrap();
    drop(folder);
    let files = read_files(path.path());
    let tables = files.iter().filter(|(path, _)| path.extension().is_some_and(|extension| extension == "sst"));
    let (largest, bytes) = tables.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    // Rows come first in the file, and then their filters.
    for percent in [5, 30, 55, 80, 90, 95] {
        let mut damaged = files.clone();
        damaged.get_mut(largest).unwrap()[bytes.len() * percent / 100] ^= 1;
        let path = write_files(&damaged);
        let send = || {
            let folder = open(path.path());
            let mut checkpoint = folder.checkpoint()?;
            while checkpoint.next_chunk()?.is_some() {}
            Ok(())
        };
        assert!(matches!(send(), Err(DiskError::Corrupt(_))), "at {percent}%");
    }
}

/// Flips one bit in the middle of the largest table file under `folder`, in place.
fn damage_largest_table(folder: &std::path::Path) {
    let files = read_files(folder);
    let tables = files.iter().filter(|(path, _)| path.extension().is_some_and(|extension| extension == "sst"));
    let (path, bytes) = tables.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    flip_bit(&folder.join(path), bytes.len() as u64 / 2);
}

#[test]
fn damage_that_the_block_cache_hides_is_not_copied() {
    let path = tempfile::tempdir().unwrap();
    let folder = open(path.path());
    let store = folder.store();
    store.write(&rows((0..2_000).map(|number| (key(number), version(1, Some("row")))))).unwrap();
    store.collect().unwrap();
    let count_rows = || gather(usize::MAX, |visit| store.scan(&TABLE.span(), at(1), Direction::Forward, visit));
    assert_eq!(count_rows().unwrap().len(), 2_000);
    damage_largest_table(path.path());
    assert_eq!(count_rows().unwrap().len(), 2_000, "the cache hides the damage");

    let mut checkpoint = folder.checkpoint().unwrap();
    let sent: Result<Vec<_>, _> = std::iter::from_fn(|| checkpoint.next_chunk().transpose()).collect();
    assert!(matches!(sent, Err(DiskError::Corrupt(_))));
}

#[test]
fn a_snapshot_that_the_receivers_disk_has_damaged_cannot_be_installed() {
    let paths = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, target] = paths.each_ref().map(|path| open(path.path()));
    source.store().write(&rows((0..2_000).map(|number| (key(number), version(1, Some("row")))))).unwrap();
    let (mut checkpoint, mut incoming) = (source.checkpoint().unwrap(), target.receive().unwrap());
    while let Some(chunk) = checkpoint.next_chunk().unwrap() {
        incoming.write(&chunk).unwrap();
    }
    damage_largest_table(paths[1].path());
    assert!(matches!(incoming.finish(), Err(DiskError::Failed(_))));
    assert_eq!(check_numbered(&target), Ok((0, 0)));
}

#[test]
fn a_store_that_has_lost_the_record_of_its_options_is_still_a_source() {
    let paths = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, target] = paths.each_ref().map(|path| open(path.path()));
    source.store().write(&numbered_batch(1)).unwrap();
    let files = paths[0].path().join("store-1").read_dir().unwrap().map(Result::unwrap);
    let options = files.filter(|file| file.file_name().to_string_lossy().starts_with("OPTIONS-"));
    assert!(options.map(|file| std::fs::remove_file(file.path()).unwrap()).count() > 0);
    assert_eq!(copy_snapshot(&source, &target).applied(), LogIndex(1));
}
