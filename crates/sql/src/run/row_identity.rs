//! Versions and the change feed go by the key that a row is stored under, and clients by its primary key. This keeps the two in
//! step where they differ.
//!
//! Under a [later key](crate::catalog::Table::later_key), a row id stands for one value of that key. A row that changes its key
//! changes its id, and one that takes over a key within a transaction takes over its id. With the owner outside the primary key, a
//! row that changes its owner takes its version along.

use tidemark_base::{Fragment, Lineage, Position, Span};
use tidemark_value::Value;

use super::Machine;
use super::scan::refused;
use crate::catalog::{IndexEntry, decode_key};
use crate::error::Result;
use crate::indexing;
use crate::plan::Write;

impl Machine<'_> {
    /// The entry of the row in the slots in the index of its later key.
    #[inline]
    pub fn later_key_entry(&self, write: &Write, key: &[u8]) -> Option<IndexEntry> {
        let index = write.table.later_key()?;
        Some(index.entry(Fragment::of(key).owner, self.row(write), &[]))
    }

    /// Gives the row in the slots the id that goes with its later key, and says whether it did. `old` is its entry before an update.
    #[inline(never)]
    pub fn follow_later_key(&mut self, write: &Write, key: &[u8], old: Option<&IndexEntry>) -> Result<bool> {
        let table = &write.table;
        let Some(index) = table.later_key() else { return Ok(false) };
        let entry = index.entry(Fragment::of(key).owner, self.row(write), &[]);
        let Some(length) = entry.unique_bytes.filter(|_| entry.fits() && Some(&entry) != old) else {
            return Ok(false);
        };
        let holder = match self.access.first_deleted(&Span::prefix(&entry.key[..length])) {
            Some(deleted) => Some((&index.key, deleted)),
            None if old.is_none() => return Ok(false),
            // The same statement may yet move that row away.
            None => {
                let rival = indexing::rival(table, index, &entry, None, self.access);
                rival.map_err(|error| refused(error, true))?.map(|rival| (&table.key, rival))
            }
        };
        let id = match holder {
            Some((columns, encoded)) => {
                let mut row = vec![Value::Null; table.columns.len()];
                decode_key(columns, &encoded, Value::Null, &mut row)?;
                row.swap_remove(table.key[1])
            }
            None => Value::Uuid(self.context.new_row_id()),
        };
        self.set(write.row + table.key[1], id);
        Ok(true)
    }

    /// The stored version of a row that is about to move from `old_key` to `key`, if it keeps its primary key.
    ///
    /// If the new owner's floor is higher, the version jumps. A later loss may undo the move, and raise the old row by whole steps.
    /// So it jumps to halfway between two versions that this could give.
    pub fn version_after_move(&mut self, write: &Write, old_key: &[u8], key: &[u8]) -> Result<Option<u64>> {
        if !write.table.has_owner_outside_key() || old_key[Fragment::BYTES..] != key[Fragment::BYTES..] {
            return Ok(None);
        }
        let Some(old) = self.access.get(old_key)? else { return Ok(None) };
        let [old_offset, offset] = [old_key, key].map(|key| write.table.version_offset(key, self.access.placement()));
        let shown = old_offset + old.version + u64::from(old.position != Position::MAX);
        let between = (shown - write.table.version_base + Lineage::VERSION_STEP / 2) % Lineage::VERSION_STEP;
        Ok(Some(if shown > offset { shown - offset } else { between.max(1) }))
    }
}
