//! Runs `INSERT`, `UPDATE` and `DELETE`.
//!
//! A statement that calls a user's function goes row by row, as PostgreSQL does, because the function can see which rows
//! have been written so far. So does one that draws values and asks for `currval`. Its own reads then go through a snapshot.
//! Any other statement works out all its rows first and only then writes them, which needs no snapshot.

use crate::catalog::Event;
use std::collections::BTreeSet;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Direction, Fragment, Position, Row, Stop};
use tidemark_value::Value;

use super::expr::Values;
use super::index_upkeep::{Entries, differing, footprint};
use super::scan::{Reading, refusal};
use super::{ALL, Buffer, Held, Machine, Sink};

use crate::catalog::{Actions, Catalog, Table};
use crate::error::{Checked, Error, Result, fail, sqlstate};
use crate::plan::{Action, Change, Conflict, Expr, Insert, Scan, Slot, Write, WriteKind};
use crate::setting::{KNOWN_DUMP_EDITION, RESTORING, changed};
use crate::spelling;

/// An array is far larger in memory, and in COPY's formats, than it is in the store. A row within this, and the defaults of
/// columns that are added later, fit in what a restore may send as one row. A restore may write a wider one only into a table
/// that [is marked](crate::catalog::Table::has_wide_rows), so that no row gains defaults from one restore to the next without end.
pub const ROW_FOOTPRINT_MAX: usize = tidemark_value::ROW_BYTES_MAX;

/// A changed row that is not yet written.
pub struct Pending {
    pub key: Bytes,
    pub value: Bytes,
    /// Its key before, if that was another.
    moved_from: Option<Bytes>,
    /// The stored version that it brings from there, once it has left.
    version: Option<u64>,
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

/// What an `UPDATE` leaves for its end if it goes row by row only because its statement has several parts. Whether its rows
/// are unique then does not depend on their order.
pub struct Postponed<'run> {
    /// The slots that `RETURNING` may read, beside those of the row.
    slots: Vec<Slot>,
    /// The rows whose new keys were still taken, each with the values of those slots.
    blocked: Vec<(Pending, Vec<Value>)>,
    unchecked: Vec<(Bytes, Entries)>,
    held: Held<'run>,
}

impl<'run> Machine<'run> {
    /// Gives `sink` the rows of `RETURNING`, and returns how many rows were written.
    pub fn write(&mut self, write: &Write, sink: Sink<'_, 'run>) -> Result<u64> {
        self.access.check_may_write()?;
        if self.share.is_some() && !self.is_name_in_share(write.row, super::parts::sole_owner(write)) {
            return Ok(0);
        }
        self.require_writable(write)?;
        write.memos.iter().for_each(|&memo| self.set(memo, Value::Null));
        self.settle_owners(&write.reaches)?;
        // Those of a COPY fire around all its rows.
        if write.triggers.is_some() && !(self.call_depth == 0 && matches!(self.plan.action, Action::Copy(_))) {
            return self.with_triggers(write, |machine| machine.write_rows(write, sink));
        }
        self.write_rows(write, sink)
    }

    #[inline]
    fn write_rows(&mut self, write: &Write, sink: Sink<'_, 'run>) -> Result<u64> {
        match &write.kind {
            WriteKind::Insert(insert) => self.insert(write, insert, sink),
            WriteKind::Update(scan, change) => self.testing(|machine| match write.row_by_row {
                true => machine.row_by_row(write, scan, change.filter.as_ref(), Some(change), sink),
                false => machine.update(write, scan, change, sink),
            }),
            WriteKind::Delete(scan, filter) => self.testing(|machine| match write.row_by_row {
                true => machine.row_by_row(write, scan, filter.as_ref(), None, sink),
                false => machine.delete(write, scan, filter.as_ref(), sink),
            }),
            WriteKind::Joined(joined) => self.testing(|machine| machine.joined_write(write, joined, sink)),
        }
    }

    #[inline]
    pub fn require_writable(&mut self, write: &Write) -> Result {
        if let Some(home) = &write.table.home {
            self.require_home(write, home)?;
        }
        if write.table.is_being_rewritten.is_some() {
            let message = format!("cannot write \"{}\" because this statement is rewriting it", write.table.name);
            return Err(fail(sqlstate::OBJECT_IN_USE, message).into());
        }
        if write.table.is_populated.is_some() && !self.is_restoring() {
            let message = format!("cannot change materialized view \"{}\"", write.table.name);
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).into());
        }
        if write.table.key_name.is_empty() || write.table.key_added_at == Some(Position::MAX) {
            self.require_nameable_rows(write)?;
        }
        self.require_restored(&write.table)
    }

    #[inline(never)]
    fn require_nameable_rows(&mut self, write: &Write) -> Result {
        let action = match &write.kind {
            WriteKind::Insert(insert) if !matches!(insert.conflict, Conflict::Update(..)) => return Ok(()),
            _ if self.is_restoring() => return Ok(()),
            kind if kind.deletes() => Actions::DELETE,
            _ => Actions::UPDATE,
        };
        Catalog::new(self.access).require_nameable_rows(&write.table, action)
    }

    /// Refuses a write elsewhere even if it would change no row, so that it is not told apart by what a stale copy holds.
    #[inline(never)]
    fn require_home(&self, write: &Write, home: &str) -> Result {
        let (placement, owner) = (self.access.placement(), self.access.placement().owner_named(home));
        if owner.is_some_and(|owner| placement.writers(owner).contains(&self.access.writing_site())) {
            return Ok(());
        }
        let rows = owner.map(|owner| Fragment { table: write.table.id, owner });
        if let Some(rows) = rows.filter(|&rows| self.access.destination(rows).is_some()) {
            return Err(Stop::NotOwned(rows).into());
        }
        let accepting = owner.map(|owner| placement.how_to_accept_writes(owner, self.access.client_site()));
        let (table, site) = (&write.table.name, placement.site_name(self.access.client_site()));
        let message = format!("table {table} can be written only at {home}, its home site, and this is {site}");
        let hint =
            format!("Connect to {home}, or give the table an owner column so that each site writes its own rows.");
        let hint = accepting.into_iter().fold(hint, |hint, accepting| format!("{hint} {accepting}"));
        Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, message).with_hint(hint).into())
    }

    /// An `UPDATE`, or without a `change` a `DELETE`, that finishes with each row before it looks at the next.
    #[inline(never)]
    fn row_by_row(
        &mut self,
        write: &Write,
        scan: &Scan,
        filter: Option<&Expr>,
        change: Option<&Change>,
        sink: Sink<'_, 'run>,
    ) -> Result<u64> {
        let (mut count, mut postponed) = (0, self.nothing_postponed(&[]));
        self.scan(
            &Reading { scan, filter, direction: Direction::Forward, writing: true },
            ALL,
            &mut |machine, key| {
                if write.skips_written && machine.snapshots.hides_own_write_of(key) {
                    return Ok(0);
                }
                count += u64::from(machine.write_at_once(write, change, key, &mut postponed, sink)?);
                Ok(1)
            },
        )?;
        self.finish_postponed(write, postponed, sink).map(|()| count)
    }

    /// Changes or deletes the row that is in the slots, and returns it. False if a trigger has turned it down.
    pub fn write_at_once(
        &mut self,
        write: &Write,
        change: Option<&Change>,
        key: &[u8],
        postponed: &mut Postponed,
        sink: Sink<'_, 'run>,
    ) -> Result<bool> {
        let Some(change) = change else {
            self.require_unwritten(key, "deleted")?;
            if let Some(triggers) = self.triggers_of(write) {
                if !self.before_row(write, triggers, Event::Delete, &Value::Null)? {
                    return Ok(false);
                }
                self.require_unwritten(key, "deleted")?;
            }
            self.note_deleted(write, key)?;
            let entries = self.entries(write, key, 0..write.table.indexes.len())?;
            self.delete_row(&write.table, Bytes::copy_from_slice(key))?;
            self.remove_entries(write, entries)?;
            return self.returning(write, sink).map(|()| true);
        };
        self.require_unwritten(key, "updated")?;
        let Some(mut pending) = self.changed(write, change, key)? else { return Ok(false) };
        self.require_unwritten(key, "updated")?;
        self.leave(write, &mut pending)?;
        if !write.skips_written {
            return self.put_unique(write, pending, sink).map(|()| true);
        }
        if pending.moved_from.is_some() && self.occupant(&pending.key)?.is_some() {
            let values = Vec::from_iter(postponed.slots.iter().map(|&slot| self.slot(slot).clone()));
            postponed.held.add(pending.footprint() + values.iter().map(Value::footprint).sum::<usize>())?;
            postponed.blocked.push((pending, values));
            return Ok(true);
        }
        if let Some((key, entries)) = self.put(write, pending)? {
            postponed.held.add(size_of::<(Bytes, Entries)>() + key.len() + footprint(&entries))?;
            postponed.unchecked.push((key, entries));
        }
        self.returning(write, sink).map(|()| true)
    }

    pub fn nothing_postponed(&self, slots: &[Slot]) -> Postponed<'run> {
        Postponed { slots: slots.to_vec(), blocked: vec![], unchecked: vec![], held: Held::new(self.memory) }
    }

    pub fn finish_postponed(&mut self, write: &Write, mut postponed: Postponed, sink: Sink<'_, 'run>) -> Result {
        for (pending, values) in postponed.blocked {
            postponed.slots.iter().zip(values).for_each(|(&slot, value)| self.set(slot, value));
            self.load(write, &pending.key, &pending.value)?;
            postponed.unchecked.extend(self.put(write, pending)?);
            self.returning(write, sink)?;
        }
        postponed.unchecked.iter().try_for_each(|(key, entries)| self.require_unique(write, key, entries))
    }

    /// If a function has written the row that its caller is about to replace, one of the two changes would be lost.
    fn require_unwritten(&self, key: &[u8], verb: &str) -> Checked<()> {
        if self.snapshots.hides_write_of(key) {
            let message =
                format!("tuple to be {verb} was already modified by an operation triggered by the current command");
            return Err(fail(sqlstate::TRIGGERED_DATA_CHANGE_VIOLATION, message));
        }
        Ok(())
    }

    pub fn insert(&mut self, write: &Write, insert: &Insert, sink: Sink<'_, 'run>) -> Result<u64> {
        let mut row = Values::new();
        if let (None, [exprs]) = (&insert.query, &insert.rows[..]) {
            self.values(exprs, &mut row)?;
            return self.insert_row(write, insert, &mut row, None, sink);
        }
        let (mut buffer, mut count) = (Buffer::new(self.memory), 0);
        let mut take_rows = |machine: &mut Self| {
            for exprs in &insert.rows {
                row.clear();
                machine.values(exprs, &mut row)?;
                match write.row_by_row {
                    true => count += machine.insert_row(write, insert, &mut row, None, sink)?,
                    false => buffer.push(&mut row)?,
                }
            }
            Ok(())
        };
        if let Some((select, first)) = &insert.query {
            self.select(select, ALL, &mut |machine, selected| {
                machine.set_row(*first, selected);
                take_rows(machine)
            })?;
        } else {
            take_rows(self)?;
        }
        let mut written = matches!(insert.conflict, Conflict::Update(..)).then(BTreeSet::new);
        for row in &mut buffer.rows {
            count += self.insert_row(write, insert, row, written.as_mut(), sink)?;
        }
        Ok(count)
    }

    /// `written` has the keys that this statement has written, if it might come to update one of them and keeps no snapshot.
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
        // A backup's row is older than the columns that it lacks, whatever has become of their defaults since.
        if !insert.absent.is_empty() && self.is_restoring() {
            insert.absent.iter().for_each(|&column| self.set(write.row + column, write.table.absent[column].clone()));
        }
        if !self.is_name_in_share(write.row, self.slot(write.row + write.table.key[0]).as_str()) {
            return Ok(0);
        }
        let triggers = self.triggers_of(write);
        if let Some(triggers) = triggers
            && !self.before_row(write, triggers, Event::Insert, &Value::Null)?
        {
            return Ok(0);
        }
        if !write.generations.is_empty() {
            if let Some(&given) = insert.saved.first().filter(|_| !self.is_restoring()) {
                return Err(crate::compile::not_for_copy(&write.table.columns[given].name).into());
            }
            self.compute_generated(write, |column| !insert.saved.contains(&column))?;
        }
        self.check(write)?;
        let mut key = self.encode_key(write)?;
        if insert.draws_row_ids && self.follow_later_key(write, &key, None)? {
            key = self.encode_key(write)?;
        }
        let mut entries = self.entries(write, &key, 0..write.table.indexes.len())?;
        let pending = match (self.conflict(write, insert, &key, &mut entries)?, &insert.conflict) {
            (None, _) => {
                let first_note = self.key_changes.notes.len();
                self.note_written(write, None, &key)?;
                if let Some(triggers) = triggers {
                    self.after_row(write, triggers, Event::Insert, Value::Null, first_note)?;
                }
                Pending {
                    value: self.encode_value(write)?,
                    key,
                    moved_from: None,
                    version: None,
                    stale: vec![],
                    entries,
                }
            }
            (Some(_), Conflict::Fail | Conflict::Skip) => return Ok(0),
            (Some((key, _)), Conflict::Update(..))
                if self.snapshots.hides_write_of(&key)
                    || written.as_ref().is_some_and(|written| written.contains(&key)) =>
            {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                return Err(fail(sqlstate::CARDINALITY_VIOLATION, message).into());
            }
            (Some((key, old)), Conflict::Update(excluded, change)) => {
                for column in 0..write.table.columns.len() {
                    self.slots.swap(self.frame + write.row + column, self.frame + excluded + column);
                }
                self.load(write, &key, &old.value)?;
                let version = write.table.version_offset(&key, self.access.placement()) + old.version;
                self.set(write.row + write.table.columns.len(), version.cast_signed());
                if !self.testing(|machine| machine.passes(change.filter.as_ref()))? {
                    return Ok(0);
                }
                let Some(mut pending) = self.changed(write, change, &key)? else { return Ok(0) };
                self.require_unwritten(&key, "updated")?;
                self.leave(write, &mut pending)?;
                pending
            }
        };
        if let Some(written) = written {
            written.insert(pending.key.clone());
        }
        self.put_unique(write, pending, sink).map(|()| 1)
    }

    /// Writes the row that is in the slots, checks at once that it is unique, and returns it.
    #[inline]
    fn put_unique(&mut self, write: &Write, pending: Pending, sink: Sink<'_, 'run>) -> Result {
        if let Some((key, entries)) = self.put(write, pending)? {
            self.require_unique(write, &key, &entries)?;
        }
        self.returning(write, sink)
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
        self.require_current()?;
        let occupant = self.occupant(key)?;
        if insert.arbiters.primary_key && occupant.is_some() {
            return Ok(occupant.map(|row| (key.clone(), row)));
        }
        if !insert.arbiters.indexes.is_empty()
            && let Some(rival) = self.arbitrate(write, &insert.arbiters, entries)?
        {
            return Ok(self.occupant(&rival)?.map(|row| (rival, row)));
        }
        occupant.map_or(Ok(None), |_| Err(self.duplicate(write, &write.table.key_name, write.table.key_columns())))
    }

    fn update(&mut self, write: &Write, scan: &Scan, change: &Change, sink: Sink<'_, 'run>) -> Result<u64> {
        let (mut all, mut held) = (SmallVec::<[Pending; 1]>::new(), Held::new(self.memory));
        let reading = Reading { scan, filter: change.filter.as_ref(), direction: Direction::Forward, writing: true };
        self.scan(&reading, ALL, &mut |machine, key| {
            let Some(pending) = machine.changed(write, change, key)? else { return Ok(0) };
            held.add(pending.footprint() + key.len())?;
            all.push(pending);
            Ok(1)
        })?;
        // Rows that move all leave before any arrives, and UNIQUE is checked when all have, so that the outcome does
        // not depend on their order.
        all.iter_mut().try_for_each(|pending| self.leave(write, pending))?;
        let (count, mut unchecked) = (all.len() as u64, Vec::new());
        for pending in all {
            if pending.moved_from.is_some() || !write.returning.is_empty() {
                self.load(write, &pending.key, &pending.value)?;
            }
            unchecked.extend(self.put(write, pending)?);
            self.returning(write, sink)?;
        }
        unchecked.iter().try_for_each(|(key, entries)| self.require_unique(write, key, entries))?;
        Ok(count)
    }

    fn delete(&mut self, write: &Write, scan: &Scan, filter: Option<&Expr>, sink: Sink<'_, 'run>) -> Result<u64> {
        let (mut rows, mut held) = (SmallVec::<[(Bytes, Entries); 1]>::new(), Held::new(self.memory));
        let reading = Reading { scan, filter, direction: Direction::Forward, writing: true };
        self.scan(&reading, ALL, &mut |machine, key| {
            let entries = machine.entries(write, key, 0..write.table.indexes.len())?;
            held.add(size_of::<(Bytes, Entries)>() + key.len() + footprint(&entries))?;
            rows.push((Bytes::copy_from_slice(key), entries));
            machine.note_deleted(write, key)?;
            machine.returning(write, sink).map(|()| 1)
        })?;
        let count = rows.len() as u64;
        let mut all = Entries::new();
        for (key, entries) in rows {
            self.delete_row(&write.table, key)?;
            all.extend(entries);
        }
        // The store finds each key sooner beside the last.
        self.spend(all.len() * all.len().max(1).ilog2() as usize * 4)?;
        all.sort_unstable_by(|(_, one), (_, other)| one.key.cmp(&other.key));
        self.remove_entries(write, all)?;
        Ok(count)
    }

    /// Turns the old row in the slots into the new one, unless a trigger turns that down.
    pub fn changed(&mut self, write: &Write, change: &Change, old_key: &[u8]) -> Result<Option<Pending>> {
        let (mut values, mut assigned) = (Values::new(), Vec::new());
        if self.has_counters {
            assigned = self.assign_counters(write, change, old_key, &mut values)?;
        } else {
            for (_, expr) in &change.assignments {
                values.push(self.value(expr)?);
            }
        }
        let old_entries = self.entries(write, old_key, change.indexes.iter().copied())?;
        let old_entry = self.later_key_entry(write, old_key);
        let needs_old_row = write.references.is_some() || !write.table.rules_on_trial.is_empty();
        let old_row = needs_old_row.then(|| self.row(write).to_vec());
        let triggers = self.triggers_of(write);
        let old_value = triggers.map_or(Ok(Value::Null), |triggers| self.row_as_value(write, triggers))?;
        for ((column, _), value) in change.assignments.iter().zip(&mut values) {
            self.set(write.row + column, std::mem::take(value));
        }
        if let Some(triggers) = triggers
            && !self.before_row(write, triggers, Event::Update, &old_value)?
        {
            return Ok(None);
        }
        if !write.generations.is_empty() {
            self.compute_generated(write, |column| change.may_change(column))?;
        }
        match self.check(write) {
            Err(Error::Sql(_)) if !assigned.is_empty() => return Err(self.blame_counters(write, assigned)),
            checked => checked?,
        }
        let mut key = if change.moves { self.encode_key(write)? } else { Bytes::copy_from_slice(old_key) };
        if old_entry.is_some() && self.follow_later_key(write, &key, old_entry.as_ref())? {
            key = self.encode_key(write)?;
        }
        let first_note = self.key_changes.notes.len();
        if let Some(old_row) = &old_row {
            self.note_written(write, Some((old_key, old_row)), &key)?;
        }
        if let Some(triggers) = triggers {
            self.after_row(write, triggers, Event::Update, old_value, first_note)?;
        }
        let moved_from = (key != old_key).then(|| Bytes::copy_from_slice(old_key));
        let (stale, entries) = differing(old_entries, self.entries(write, &key, change.indexes.iter().copied())?);
        Ok(Some(Pending { key, value: self.encode_value(write)?, moved_from, version: None, stale, entries }))
    }

    /// Removes what a changed row leaves behind.
    #[inline]
    pub fn leave(&mut self, write: &Write, pending: &mut Pending) -> Result {
        if let Some(old_key) = &pending.moved_from {
            pending.version = self.version_after_move(write, old_key, &pending.key)?;
            self.delete_row(&write.table, old_key.clone())?;
        }
        if pending.stale.is_empty() { Ok(()) } else { self.remove_entries(write, std::mem::take(&mut pending.stale)) }
    }

    /// Writes a row. If it has moved, it must also be in the slots. If it has new entries, they
    /// come back with its key, for the caller to check that they are unique.
    #[inline]
    pub fn put(&mut self, write: &Write, pending: Pending) -> Result<Option<(Bytes, Entries)>> {
        let Pending { key, value, moved_from, version, entries, .. } = pending;
        if moved_from.is_some() && self.occupant(&key)?.is_some() {
            return Err(self.duplicate(write, &write.table.key_name, write.table.key_columns()));
        }
        if write.kind.change().is_some_and(|it| it.may_respell) && moved_from.is_none() {
            spelling::require_same_if_published(&write.table, &key, &value, self.access)?;
        }
        let indexed = (!entries.is_empty()).then(|| (key.clone(), entries));
        let version = write.table.version_offset(&key, self.access.placement())
            + self.put_row(&write.table, key, value, version)?;
        if let Some((key, entries)) = &indexed {
            self.add_entries(write, key, entries)?;
        }
        self.set(write.row + write.table.columns.len(), version.cast_signed());
        Ok(indexed)
    }

    pub fn returning(&mut self, write: &Write, sink: Sink<'_, 'run>) -> Result {
        if write.returning.is_empty() {
            return Ok(());
        }
        let mut row = Values::new();
        match self.has_counters {
            true => self.returned_with_counters(write, &mut row)?,
            false => self.values(&write.returning, &mut row)?,
        }
        sink(self, &mut row)
    }

    /// The row at a key that is about to be written. Another's row is never a mere conflict.
    fn occupant(&mut self, key: &[u8]) -> Result<Option<Row>, Stop> {
        let Some(row) = self.access.get(key).map_err(|stop| refusal(stop, true))? else { return Ok(None) };
        let fragment = Fragment::of(key);
        match self.access.placement().holding(self.access.writing_site(), fragment) {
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

    fn encode_value(&mut self, write: &Write) -> Result<Bytes> {
        // A dropped column's value stays in the row, but no backup has it, and no client could shorten it.
        let footprints = write.table.visible_columns().map(|(at, _)| match &self.row(write)[at] {
            plain if !plain.is_composite() => plain.footprint(),
            // Both of these have passed once, and may have grown with their types since.
            _ if self.is_restoring_rows() => 0,
            kept if write.kind.change().is_some_and(|it| !it.may_change(at)) => kept.saved_bytes(),
            new => new.own_bytes().max(new.text_bytes()),
        });
        if footprints.sum::<usize>() > ROW_FOOTPRINT_MAX && !(write.table.has_wide_rows && self.is_restoring_rows()) {
            let message = format!("the values of one row exceed {} MiB", ROW_FOOTPRINT_MAX >> 20);
            let hint = format!(
                "Each element of an array counts as {} bytes or more, and a composite value at least as its text. Spread them over rows.",
                size_of::<Value>()
            );
            return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).with_hint(hint).into());
        }
        self.scratch.clear();
        write.table.encode_value(&self.slots[self.frame + write.row..], &mut self.scratch);
        self.owed += 8 + self.scratch.len() / 16;
        Ok(Bytes::copy_from_slice(&self.scratch))
    }

    /// A restore sends its rows by COPY, which reserves memory for each. Any other statement has a client's limits.
    pub fn is_restoring_rows(&self) -> bool {
        matches!(self.plan.action, Action::Copy(_)) && self.is_restoring()
    }

    /// Only the restore itself may read or write a table that has only some of its rows.
    #[inline]
    pub fn require_restored(&self, table: &Table) -> Result {
        if table.awaits_restore && !self.is_restoring() {
            table.require_restored()?;
        }
        Ok(())
    }

    /// A backup finds a materialized view without contents empty.
    #[inline]
    pub fn require_populated(&self, table: &Table) -> Checked<()> {
        if table.is_populated.is_some() && self.refreshed_view.as_ref() == Some(&table.name) {
            let what = format!("reading materialized view \"{}\" during its own REFRESH", table.name);
            return Err(crate::error::unsupported(
                what,
                "Copy its rows to a table first, and let the function read that.",
            ));
        }
        if table.is_populated == Some(false)
            && changed(self.context.session.settings.as_deref(), KNOWN_DUMP_EDITION).is_none()
        {
            let message = format!("materialized view \"{}\" has not been populated", table.name);
            let error = fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            return Err(error.with_hint("Use the REFRESH MATERIALIZED VIEW command."));
        }
        Ok(())
    }

    pub fn is_restoring(&self) -> bool {
        self.access.may_see_verifiers() && changed(self.context.session.settings.as_deref(), RESTORING) == Some("on")
    }
}
