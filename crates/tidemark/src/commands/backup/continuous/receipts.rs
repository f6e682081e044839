//! Turns the receipts in a backup's bases into request ids with empty records, wherever the backup lacks an id's own row,
//! and keeps what those and the ids say of groups' former members.

use std::collections::BTreeSet;
use std::sync::RwLock;

use bytes::Bytes;
use tidemark_archive::Rows;
use tidemark_base::{Fragment, OwnerId, Placement, Provenance, SiteId};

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

/// Wraps `write` likewise, and adds the [ids of former members](Placement::former_members_id) that the rows call for.
pub fn with_former_members(
    write: impl Fn(Rows) -> anyhow::Result<()> + Sync,
    placement: &Placement,
) -> impl Fn(Rows) -> anyhow::Result<()> + Sync {
    move |mut rows| {
        let mut written = BTreeSet::new();
        for (key, value) in &rows {
            let owner = Fragment::of(key).owner;
            written.extend(Fragment::issuer_of(key).map(|issuer| (OwnerId(issuer.0), owner)));
            let provenance = value.as_deref().filter(|_| Fragment::of(key).is_requests()).and_then(Provenance::of);
            written.extend(provenance.into_iter().flat_map(|it| it.parts).map(|part| (owner, part.1)));
        }
        let has_left = |&(home, group): &(OwnerId, OwnerId)| {
            let exists = placement.owners().any(|it| it == group);
            exists && placement.is_group(group) && !placement.writers(group).contains(&SiteId(home.0))
        };
        let ids = written.into_iter().filter(has_left).map(|(home, group)| placement.former_members_id(home, group));
        rows.extend(ids.map(|id| (id, Some(Bytes::new()))));
        write(rows)
    }
}
