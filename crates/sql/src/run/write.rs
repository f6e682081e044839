//! Runs `INSERT`, `UPDATE` and `DELETE`.
//!
//! A statement must not see its own writes, and [`tidemark_base::Access`] shows them at once. So each works out all
//! its rows first, and only then writes them.

use std::collections::BTreeSet;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Direction, Fragment, Row, Stop};
use tidemark_value::Value;

use super::expr::Values;
use super::index_upkeep::{Entries, differing, footprint};
use super::scan::{Reading, refusal};
use super::{ALL, Buffer, Held, Machine, Sink};
use crate::catalog::Table;
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{Change, Conflict, Expr, Insert, Scan, Write, WriteKind};

/// A changed row that is not yet written.
pub struct Pending {
    pub key: Bytes,
    pub value: Bytes,
    /// Its key before, if that was another.
    moved_from: Option<Bytes>,
    /// The index entries that it no longer has, and those that it newly has.
    stale: Entries,
    entries: Entries,
}

impl Pending {
    #[inline]
    pub fn footprint(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.len() + footprint(&self.stale) + footprint(&self.entries)
    }
}

impl<'run> Machine<'run> {
    /// Gives `sink` the rows of `RETURNING`, and returns how many rows were written.
    pub fn write(&mut self, write: &Write, sink: Sink<'_, 'run>) -> Result<u64> {
        self.access.check_may_write()?;
        self.require_unchanging(&write.table)?;
        write.memos.iter().for_each(|&memo| self.set(memo, Value::Null));
        if let WriteKind::Insert(insert @ Insert { conflict: Conflict::Fail | Conflict::Skip, .. }) = &write.kind {
            return self.insert(write, insert, sink);
        }
        self.changing.push(write.table.id);
        let written = match &write.kind {
            WriteKind::Insert(insert) => self.insert(write, insert, sink),
            WriteKind::Update(scan, change) => self.update(write, scan, change, sink),
            WriteKind::Delete(scan, filter) => self.delete(write, scan, filter.as_ref(), sink),
            WriteKind::Joined(joined) => self.joined_write(write, joined, sink),
        };
        self.changing.pop();
        written
    }

    /// A statement works out its new rows, and the index entries to remove, before it writes. If a function that it calls
    /// changed the same rows in between, that change would be lost, and an index would be wrong for good.
    #[inline]
    pub fn require_unchanging(&self, table: &Table) -> Checked<()> {
        if self.changing.contains(&table.id) {
            let what = format!("writing table {} from inside a statement that changes its rows", table.name);
            return Err(unsupported(what, "Call the function in a statement of its own."));
        }
        Ok(())
    }

    fn insert(&mut self, write: &Write, insert: &Insert, sink: Sink<'_, 'run>) -> Result<u64> {
        let mut row = Values::new();
        if let (None, [exprs]) = (&insert.query, &insert.rows[..]) {
            self.values(exprs, &mut row)?;
            return self.insert_row(write, insert, &mut row, None, sink);
        }
        let mut buffer = Buffer::new(self.memory);
        let mut collect = |machine: &mut Self| {
            insert.rows.iter().try_for_each(|exprs| {
                row.clear();
                machine.values(exprs, &mut row)?;
                buffer.push(&mut row)
            })
        };
        if let Some((select, first)) = &insert.query {
            self.select(select, ALL, &mut |machine, selected| {
                machine.set_row(*first, selected);
                collect(machine)
            })?;
        } else {
            collect(self)?;
        }
        let mut written = matches!(insert.conflict, Conflict::Update(..)).then(BTreeSet::new);
        buffer.rows.iter_mut().map(|row| self.insert_row(write, insert, row, written.as_mut(), sink)).sum()
    }

    /// `written` has the keys that this statement has written, if it might come to update one of them.
    fn insert_row(
        &mut self,
        write: &Write,
        insert: &Insert,
        given: &mut [Value],
        written: Option<&mut BTreeSet<Bytes>>,
        sink: Sink<'_, 'run>,
    ) -> Result<u64> {
        for (column, value) in insert.columns.iter().zip(given) {
            self.set(write.row + column, std::mem::take(value));
        }
        for (column, default) in &insert.defaults {
            let value = self.value(default)?;
            self.set(write.row + column, value);
        }
        self.check(write)?;
        let key = self.encode_key(write)?;
        let mut entries = self.entries(write, &key, 0..write.table.indexes.len());
        let pending = match (self.conflict(write, insert, &key, &mut entries)?, &insert.conflict) {
            (None, _) => Pending { value: self.encode_value(write), key, moved_from: None, stale: vec![], entries },
            (Some(_), Conflict::Fail | Conflict::Skip) => return Ok(0),
            (Some((key, _)), Conflict::Update(..))
                if written.as_ref().is_some_and(|written| written.contains(&key)) =>
            {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                return Err(fail(sqlstate::CARDINALITY_VIOLATION, message).into());
            }
            (Some((key, old)), Conflict::Update(excluded, change)) => {
                for column in 0..write.table.columns.len() {
                    self.slots.swap(self.frame + write.row + column, self.frame + excluded + column);
                }
                self.load(write, &key, &old.value)?;
                self.set(write.row + write.table.columns.len(), old.version.cast_signed());
                if !self.passes(change.filter.as_ref())? {
                    return Ok(0);
                }
                let mut pending = self.changed(write, change, &key)?;
                self.leave(&mut pending)?;
                pending
            }
        };
        if let Some(written) = written {
            written.insert(pending.key.clone());
        }
        if let Some((key, entries)) = self.put(write, pending, sink)? {
            self.require_unique(write, &key, &entries)?;
        }
        Ok(1)
    }

    /// The row that `ON CONFLICT` is to deal with, if there is one, and its key.
    #[inline]
    fn conflict(
        &mut self,
        write: &Write,
        insert: &Insert,
        key: &Bytes,
        entries: &mut Entries,
    ) -> Result<Option<(Bytes, Row)>> {
        let occupant = self.occupant(key)?;
        if insert.arbiters.primary_key && occupant.is_some() {
            return Ok(occupant.map(|row| (key.clone(), row)));
        }
        if !insert.arbiters.indexes.is_empty()
            && let Some(rival) = self.arbitrate(write, &insert.arbiters, entries)?
        {
            return Ok(self.occupant(&rival)?.map(|row| (rival, row)));
        }
        occupant.map_or(Ok(None), |_| Err(self.duplicate(write, &write.table.key_name, &write.table.key)))
    }

    fn update(&mut self, write: &Write, scan: &Scan, change: &Change, sink: Sink<'_, 'run>) -> Result<u64> {
        let (mut all, mut held) = (SmallVec::<[Pending; 1]>::new(), Held::new(self.memory));
        let reading = Reading { scan, filter: change.filter.as_ref(), direction: Direction::Forward, writing: true };
        self.scan(&reading, ALL, &mut |machine, key| {
            let pending = machine.changed(write, change, key)?;
            held.add(pending.footprint() + key.len())?;
            all.push(pending);
            Ok(1)
        })?;
        // Rows that move all leave before any arrives, and UNIQUE is checked when all have, so that the outcome does
        // not depend on their order.
        all.iter_mut().try_for_each(|pending| self.leave(pending))?;
        let (count, mut unchecked) = (all.len() as u64, Vec::new());
        for pending in all {
            if pending.moved_from.is_some() || !write.returning.is_empty() {
                self.load(write, &pending.key, &pending.value)?;
            }
            if let Some(indexed) = self.put(write, pending, sink)? {
                unchecked.push(indexed);
            }
        }
        unchecked.iter().try_for_each(|(key, entries)| self.require_unique(write, key, entries))?;
        Ok(count)
    }

    fn delete(&mut self, write: &Write, scan: &Scan, filter: Option<&Expr>, sink: Sink<'_, 'run>) -> Result<u64> {
        let (mut rows, mut held) = (SmallVec::<[(Bytes, Entries); 1]>::new(), Held::new(self.memory));
        let reading = Reading { scan, filter, direction: Direction::Forward, writing: true };
        self.scan(&reading, ALL, &mut |machine, key| {
            let entries = machine.entries(write, key, 0..write.table.indexes.len());
            held.add(size_of::<(Bytes, Entries)>() + key.len() + footprint(&entries))?;
            rows.push((Bytes::copy_from_slice(key), entries));
            machine.returning(write, sink).map(|()| 1)
        })?;
        let count = rows.len() as u64;
        for (key, entries) in rows {
            self.access.delete(key)?;
            self.remove_entries(entries)?;
        }
        Ok(count)
    }

    /// Turns the old row in the slots into the new one.
    pub fn changed(&mut self, write: &Write, change: &Change, old_key: &[u8]) -> Result<Pending> {
        let mut values = Values::new();
        for (_, expr) in &change.assignments {
            values.push(self.value(expr)?);
        }
        let old_entries = self.entries(write, old_key, change.indexes.iter().copied());
        for ((column, _), value) in change.assignments.iter().zip(&mut values) {
            self.set(write.row + column, std::mem::take(value));
        }
        self.check(write)?;
        let key = if change.moves { self.encode_key(write)? } else { Bytes::copy_from_slice(old_key) };
        let moved_from = (key != old_key).then(|| Bytes::copy_from_slice(old_key));
        let (stale, entries) = differing(old_entries, self.entries(write, &key, change.indexes.iter().copied()));
        Ok(Pending { key, value: self.encode_value(write), moved_from, stale, entries })
    }

    /// Removes what a changed row leaves behind.
    #[inline]
    pub fn leave(&mut self, pending: &mut Pending) -> Result {
        if let Some(old_key) = &pending.moved_from {
            self.access.delete(old_key.clone())?;
        }
        if pending.stale.is_empty() { Ok(()) } else { self.remove_entries(std::mem::take(&mut pending.stale)) }
    }

    /// Writes a row. If it has moved or is to be returned, it must also be in the slots. If it has new entries, they
    /// come back with its key, for the caller to check that they are unique.
    #[inline]
    pub fn put(&mut self, write: &Write, pending: Pending, sink: Sink<'_, 'run>) -> Result<Option<(Bytes, Entries)>> {
        let Pending { key, value, moved_from, entries, .. } = pending;
        if moved_from.is_some() && self.occupant(&key)?.is_some() {
            return Err(self.duplicate(write, &write.table.key_name, &write.table.key));
        }
        let indexed = (!entries.is_empty()).then(|| (key.clone(), entries));
        let version = self.access.put(key, value)?;
        if let Some((key, entries)) = &indexed {
            self.add_entries(write, key, entries)?;
        }
        self.set(write.row + write.table.columns.len(), version.cast_signed());
        self.returning(write, sink).map(|()| indexed)
    }

    pub fn returning(&mut self, write: &Write, sink: Sink<'_, 'run>) -> Result {
        if write.returning.is_empty() {
            return Ok(());
        }
        let mut row = Values::new();
        self.values(&write.returning, &mut row)?;
        sink(self, &mut row)
    }

    /// The row at a key that is about to be written. Another's row is never a mere conflict.
    fn occupant(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        let Some(row) = self.access.get(key).map_err(|stop| refusal(stop, true))? else { return Ok(None) };
        let fragment = Fragment::of(key);
        match self.access.placement().holding(self.access.site(), fragment) {
            Some(holding) if holding.is_writable() => Ok(Some(row)),
            _ => Err(Stop::NotOwned(fragment)),
        }
    }

    pub fn row(&self, write: &Write) -> &[Value] {
        &self.slots[self.frame + write.row..][..write.table.columns.len()]
    }

    pub fn load(&mut self, write: &Write, key: &[u8], value: &[u8]) -> Result {
        Ok(write.table.decode(key, value, self.access.placement(), &mut self.slots[self.frame + write.row..])?)
    }

    pub fn encode_key(&mut self, write: &Write) -> Result<Bytes> {
        self.scratch.clear();
        write.table.encode_key(&self.slots[self.frame + write.row..], self.access.placement(), &mut self.scratch)?;
        Ok(Bytes::copy_from_slice(&self.scratch))
    }

    fn encode_value(&mut self, write: &Write) -> Bytes {
        self.scratch.clear();
        write.table.encode_value(&self.slots[self.frame + write.row..], &mut self.scratch);
        self.owed += 8 + self.scratch.len() / 16;
        Bytes::copy_from_slice(&self.scratch)
    }
}
