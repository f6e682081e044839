//! Makes a catalog that has been restored row by row fit to begin a new history.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_base::{Fragment, Placement, Position, TableId, encoding};

use super::{Entry, FORMER_NAME, SEQUENCE, Sequence, TABLE, decode, key, unreadable};
use crate::error::Checked;

/// More than a table's versions can have grown by in the history that is abandoned.
const VERSION_STEP: u64 = 1 << 40;

/// Afterwards no `_version`, `seq` or feed cursor that a client may have from an earlier cluster means anything here. `seed` tells
/// this cluster from all others, and `generation` or `age` is higher than in any earlier restore of the same catalog. `age` counts
/// microseconds, which pass faster than versions grow.
/// If some sites' backups are `incomplete`, foreign keys become `NOT VALID`, and those sites get new blocks of each sequence.
pub fn begin_new_history(
    catalog: &mut BTreeMap<Bytes, Bytes>,
    placement: &Placement,
    seed: u64,
    (generation, age): (u16, u64),
    incomplete: &BTreeSet<String>,
) -> Checked<()> {
    let tables = Fragment::SCHEMA.key(&[TABLE]);
    for (_, value) in catalog.iter_mut().filter(|(key, _)| key.starts_with(&tables)) {
        let Entry::Table { mut table, absent } = decode(value)? else { return Err(unreadable()) };
        table.version_base += VERSION_STEP * u64::from(generation) + age;
        (table.made_by, table.follows_other_feed, table.earlier_floors) = (Some(seed), true, None);
        (table.history_start, table.key_added_at) = (None, None);
        // The feeds lack the restored rows, so they must not pass for whole with a consumer that starts from nothing.
        table.feed_bases = placement.owners().map(|owner| (owner, 1)).collect();
        table.foreign_keys.iter_mut().for_each(|key| key.is_valid &= incomplete.is_empty());
        *value = encoding::encode(&Entry::Table { table, absent }).into();
    }
    let unsaved = Vec::from_iter(incomplete.iter().filter_map(|name| placement.site_named(name)));
    for (key, value) in catalog.iter_mut().filter(|_| !unsaved.is_empty()) {
        if let Some(mut sequence) = Sequence::in_row(key, value) {
            sequence.replace_blocks_of(&unsaved, placement);
            *value = sequence.into_row();
        }
    }
    catalog.insert(key(FORMER_NAME, ""), encoding::encode(&0u32).into());
    Ok(())
}

impl Sequence {
    /// `None` for any other row.
    pub(crate) fn in_row(key: &[u8], value: &Bytes) -> Option<Self> {
        let is_sequence = Fragment::of(key) == Fragment::SCHEMA && key.get(Fragment::BYTES) == Some(&SEQUENCE);
        if let Entry::Sequence(sequence) = is_sequence.then(|| decode(value))?.ok()? { Some(*sequence) } else { None }
    }

    pub(crate) fn into_row(self) -> Bytes {
        encoding::encode(&Entry::Sequence(Box::new(self))).into()
    }
}

/// By name, with its schema, as SQL writes it.
pub fn table_ids(catalog: &BTreeMap<Bytes, Bytes>) -> Checked<BTreeMap<String, TableId>> {
    let tables = Fragment::SCHEMA.key(&[TABLE]);
    let entries = catalog.iter().filter(|(key, _)| key.starts_with(&tables));
    entries
        .map(|(_, value)| decode(value)?.into_table(Position::MIN).map(|it| (super::written_name(&it.name), it.id)))
        .collect()
}
