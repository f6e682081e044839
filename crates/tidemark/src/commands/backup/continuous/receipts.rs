//! Turns the receipts in a backup's bases into request ids with empty records, wherever the backup lacks an id's own row.

use std::collections::BTreeSet;
use std::sync::RwLock;

use bytes::Bytes;
use tidemark_archive::Rows;
use tidemark_base::Fragment;

/// Wraps `write`, which several threads call. `lacks` says whether a key is wanted and has yet to be written.
pub fn as_ids(
    write: impl Fn(Rows) -> anyhow::Result<()> + Sync,
    lacks: impl Fn(&[u8]) -> anyhow::Result<bool> + Sync,
) -> impl Fn(Rows) -> anyhow::Result<()> + Sync {
    // An id's own row may replace an empty one, but must not come between the test and the write of that.
    let turn = RwLock::new(());
    move |mut rows| {
        let ids = BTreeSet::from_iter(rows.iter().filter_map(|(key, _)| Fragment::id_of_receipt(key)));
        rows.retain(|(key, _)| !Fragment::of(key).is_receipts());
        let shared = turn.read().expect("no thread panics");
        write(rows)?;
        drop(shared);
        if ids.is_empty() {
            return Ok(());
        }
        let (_alone, mut rows) = (turn.write().expect("no thread panics"), Vec::new());
        for id in ids {
            rows.extend(lacks(&id)?.then_some((id, Some(Bytes::new()))));
        }
        write(rows)
    }
}
