//! Runs `UPDATE ... FROM` and `DELETE ... USING`. A row that matches more than once is written once, from its first
//! match that no trigger turns down. Unless the statement goes row by row, the join is read to its end before anything is written.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_base::Stop;
use tidemark_value::Value;

use super::expr::Values;
use super::index_upkeep::footprint;
use super::{ALL, Buffer, Held, Machine, Sink};
use crate::catalog::Table;
use crate::error::{Error, Result};
use crate::plan::{Change, JoinedWrite, Write};

/// A row to write: its key, and what the join's slots held.
type Match<'rows> = (&'rows Bytes, &'rows Vec<Value>);

impl<'run> Machine<'run> {
    #[inline(never)]
    pub fn joined_write(&mut self, write: &Write, joined: &JoinedWrite, sink: Sink<'_, 'run>) -> Result<u64> {
        let (mut keys, mut seen) = (Vec::new(), BTreeSet::new());
        let (mut rows, mut held) = (Buffer::new(self.memory), Held::new(self.memory));
        let mut postponed = self.nothing_postponed(&joined.slots);
        let read = self.join(&joined.inputs, ALL, &mut |machine| {
            let key = machine.encode_key(write)?;
            if write.skips_written && machine.snapshots.hides_own_write_of(&key) || !seen.insert(key.clone()) {
                return Ok(());
            }
            held.add(2 * size_of::<Bytes>() + key.len())?;
            if write.row_by_row {
                // The join may still be matching the old row against others.
                let mut old: Values = machine.slots[machine.frame + write.row..][..=write.table.columns.len()].into();
                if !machine.write_at_once(write, joined.change.as_ref(), &key, &mut postponed, sink)? {
                    seen.remove(&key);
                }
                machine.set_row(write.row, &mut old);
                return Ok(());
            }
            keys.push(key);
            rows.push(&mut joined.slots.iter().map(|&slot| machine.slot(slot).clone()).collect::<Values>())
        });
        read.map_err(|error| self.blame_owner(&write.table, error))?;
        self.finish_postponed(write, postponed, sink)?;
        let matches: Vec<_> = keys.iter().zip(&rows.rows).collect();
        match &joined.change {
            Some(change) => self.update_matches(write, joined, change, &matches, sink)?,
            None => self.delete_matches(write, joined, &matches, sink)?,
        }
        Ok(seen.len() as u64)
    }

    /// A join that lacks rows of the `table` which it is to write could not have written them either.
    pub fn blame_owner(&self, table: &Table, error: Error) -> Error {
        // What is held, and yet may not be read, is a report copy.
        let is_held = |fragment| self.access.placement().holding(self.access.site(), fragment).is_some();
        match error {
            Error::Stop(Stop::NotHeld(fragment)) if fragment.table == table.id && !is_held(fragment) => {
                Stop::NotOwned(fragment).into()
            }
            other => other,
        }
    }

    /// In the same steps as a plain `UPDATE`, for the same reasons.
    fn update_matches(
        &mut self,
        write: &Write,
        joined: &JoinedWrite,
        change: &Change,
        matches: &[Match],
        sink: Sink<'_, 'run>,
    ) -> Result {
        let (mut all, mut unchecked, mut held) = (Vec::new(), Vec::new(), Held::new(self.memory));
        for (key, row) in matches {
            self.recall(joined, row)?;
            let pending = self.changed(write, change, key)?.expect("a write with a BEFORE trigger goes row by row");
            held.add(pending.footprint() + key.len())?;
            all.push(pending);
        }
        all.iter_mut().try_for_each(|pending| self.leave(write, pending))?;
        for (pending, (_, row)) in all.into_iter().zip(matches) {
            self.recall(joined, row)?;
            self.load(write, &pending.key, &pending.value)?;
            unchecked.extend(self.put(write, pending)?);
            self.returning(write, sink)?;
        }
        unchecked.iter().try_for_each(|(key, entries)| self.require_unique(write, key, entries))
    }

    fn delete_matches(
        &mut self,
        write: &Write,
        joined: &JoinedWrite,
        matches: &[Match],
        sink: Sink<'_, 'run>,
    ) -> Result {
        let (mut all, mut held) = (Vec::new(), Held::new(self.memory));
        for (key, row) in matches {
            self.recall(joined, row)?;
            let entries = self.entries(write, key, 0..write.table.indexes.len())?;
            held.add(footprint(&entries))?;
            all.push(entries);
            self.note_deleted(write, key)?;
            self.returning(write, sink)?;
        }
        for (entries, &(key, _)) in all.into_iter().zip(matches) {
            self.delete_row(&write.table, key.clone())?;
            self.remove_entries(write, entries)?;
        }
        Ok(())
    }

    fn recall(&mut self, joined: &JoinedWrite, row: &[Value]) -> Result {
        joined.slots.iter().zip(row).for_each(|(&slot, value)| self.set(slot, value.clone()));
        Ok(self.spend(row.len())?)
    }
}
