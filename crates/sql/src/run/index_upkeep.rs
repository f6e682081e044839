//! Keeps index entries in step with the rows that a statement writes, in the same transaction, and enforces `UNIQUE`.

use bytes::Bytes;
use tidemark_base::Fragment;

use super::scan::refused;
use super::{Machine, describe_entry, index_entry};
use crate::catalog::{IndexEntry, note_new_unique_value};
use crate::error::Result;
use crate::plan::{Arbiters, Write};
use crate::{indexing, validation};

/// A row's entries, each after the number of its index.
pub type Entries = Vec<(usize, IndexEntry)>;

impl Machine<'_> {
    /// The entries in `indexes` of the row in the slots, whose key is `key`.
    #[inline]
    pub fn entries(
        &mut self,
        write: &Write,
        key: &[u8],
        indexes: impl ExactSizeIterator<Item = usize>,
    ) -> Result<Entries> {
        let mut entries = Entries::with_capacity(indexes.len());
        for at in indexes {
            self.owed += 16;
            let (table, row) = (&*write.table, &self.slots[self.frame + write.row..]);
            match index_entry(table, &table.indexes[at], Fragment::of(key).owner, row, self.access)? {
                Some(entry) if !entry.fits() && self.is_restoring_rows() => entries.push((at, entry.cut_short())),
                entry => entries.extend(entry.map(|entry| (at, entry))),
            }
        }
        Ok(entries)
    }

    pub fn remove_entries(&mut self, write: &Write, entries: Entries) -> Result {
        if write.table.is_new() && write.kind.change().is_some() && entries.iter().any(|it| it.1.unique_bytes.is_some())
        {
            note_new_unique_value(&write.table, self.access)?;
        }
        for (at, entry) in entries {
            if entry.fits() {
                self.delete_entry(entry.key)?;
            } else {
                indexing::try_again(&write.table.indexes[at], Fragment::of(&entry.key).owner, self.access)?;
            }
        }
        Ok(())
    }

    pub fn add_entries(&mut self, write: &Write, key: &Bytes, entries: &Entries) -> Result {
        for (at, entry) in entries {
            match &write.table.indexes[*at] {
                _ if entry.fits() => self.put_entry(entry.key.clone(), IndexEntry::value(key))?,
                index if index.is_retired => indexing::give_up(index, Fragment::of(key).owner, self.access)?,
                index => return Err(index.refusal(entry).into()),
            }
        }
        Ok(())
    }

    /// Fails if another row has the values of the one that was written at `key`.
    pub fn require_unique(&mut self, write: &Write, key: &[u8], entries: &Entries) -> Result {
        for (at, entry) in entries {
            let index = &write.table.indexes[*at];
            if indexing::rival(&write.table, index, entry, Some(key), self.access)?.is_some() {
                if index.is_validating() {
                    validation::note_duplicate_write(&write.table, index, entry, self.context, self.access)?;
                    continue;
                }
                if let Some(row) = self.access.get(key)? {
                    self.load(write, key, &row.value)?;
                }
                let values = describe_entry(&write.table, index, &self.slots[self.frame + write.row..], self.access)?;
                return Err(self.duplicate_of(write, &index.name, &values));
            }
        }
        Ok(())
    }

    /// The key of a row that conflicts with `entries` in one of the arbiters. The entries that pass need no more checks.
    pub fn arbitrate(&mut self, write: &Write, arbiters: &Arbiters, entries: &mut Entries) -> Result<Option<Bytes>> {
        for (at, entry) in entries.iter_mut().filter(|(at, _)| arbiters.indexes.contains(at)) {
            if let Some(error) = entry.error.take() {
                return Err((*error).into());
            }
            let rival = indexing::rival(&write.table, &write.table.indexes[*at], entry, None, self.access);
            if let Some(rival) = rival.map_err(|error| refused(error, true))? {
                return Ok(Some(rival));
            }
            entry.unique_bytes = None;
        }
        Ok(None)
    }
}

/// Leaves out the entries that a change leaves where they are.
#[inline]
pub fn differing(mut old: Entries, mut new: Entries) -> (Entries, Entries) {
    old.retain(|entry| new.iter().position(|other| other == entry).map(|at| new.remove(at)).is_none());
    (old, new)
}

#[inline]
pub fn footprint(entries: &Entries) -> usize {
    entries.iter().map(|pair| size_of_val(pair) + pair.1.key.len()).sum()
}
