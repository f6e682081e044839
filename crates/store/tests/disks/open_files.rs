//! Reads of random keys do not have to open files.

use tidemark_base::{Fragment, LayoutId, Position, TableId};
use tidemark_core::Store;
use tidemark_store::DataFolder;

use crate::support::*;

const MEMORY_BYTES: usize = 32 << 20;

/// A day's request ids at a busy port are over 700 files, beside 560 MiB.
#[test]
fn a_store_keeps_three_files_open_for_each_mebibyte_of_its_memory() {
    let path = tempfile::tempdir().unwrap();
    let store = DataFolder::open(path.path(), &identity(), MEMORY_BYTES).unwrap().store();
    // Each layout has files of its own.
    let key =
        |layout: u16| Fragment { table: TableId { layout: LayoutId(100 + layout), serial: 1 }, ..TABLE }.key(b"row");
    let keys = Vec::from_iter((0..96).map(key));
    store.write(&rows(keys.iter().map(|key| (key.clone(), version(1, Some("value")))))).unwrap();
    store.collect().unwrap();
    assert!(keys.iter().all(|key| store.get(key, Position::MAX).unwrap().is_some()));
    let open = std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| std::fs::read_link(it.ok()?.path()).ok());
    let is_table =
        |file: &std::path::PathBuf| file.starts_with(path.path()) && file.extension() == Some("sst".as_ref());
    assert!(open.filter(is_table).count() >= keys.len());
}
