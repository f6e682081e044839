//! What the catalog remembers of its own past, for replication slots. All this is a disk format.
//!
//! A consumer may be far behind, and old versions of the catalog are soon forgotten. So a table that loses its storage leaves its
//! definition behind, and so does a table or a type whose rows come to read otherwise. An entry's position is where that happened.
//! No site knows of the others' slots, so this is done whether there are any or not.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Direction, Fragment, Position, Row, Span, Stop, encoding};

use super::renewal::{self, Renewal};
use super::{
    Catalog, Entry, StoredType, TABLE, TYPE, Table, TableColumn, TypeKind, decode, key, scan_rows, unreadable,
    uses_type,
};
use crate::error::Result;

/// By the serial of the storage.
const FORMER_STORAGE: u8 = b'B';
/// Numbered as they came. Format 12's release neither writes nor reads them.
const FORMER_DEFINITION: u8 = b'D';
/// Each has one entry: the position of the last of its kind that has been forgotten.
const FORGOTTEN_STORAGE: u8 = b'c';
const FORGOTTEN_DEFINITION: u8 = b'C';
const STORAGES_MAX: usize = 256;
const DEFINITIONS_MAX: u64 = 1024;
/// In the transaction's scratch, before the serial of a storage or a type whose former definition it has noted.
const NOTED: &[u8] = b"former";

/// A table as it was when it was dropped, truncated or rewritten.
pub struct FormerStorage {
    pub table: Arc<Table>,
    pub ended_at: Position,
    /// None if it was dropped, or if format 12's release ended it.
    pub renewal: Option<Renewal>,
}

/// All that has changed after some position, each in that order. The tables' types are only outlines.
pub struct Past {
    after: Position,
    pub storages: Vec<FormerStorage>,
    tables: Vec<(Position, Arc<Table>)>,
    types: Arc<[(Position, StoredType)]>,
}

/// Has a [`Catalog`] find types as they were just after a position.
pub(super) struct TypesAt(Position, Arc<[(Position, StoredType)]>);

impl TypesAt {
    /// None if it has not changed since.
    pub fn find(&self, oid: u32) -> Option<StoredType> {
        self.1.iter().find(|(until, it)| *until > self.0 && it.oid() == oid).map(|(_, it)| it.clone())
    }
}

impl Catalog<'_> {
    /// None if some of it has been forgotten.
    pub fn past(&mut self, after: Position) -> Result<Option<Past>> {
        if self.forgotten(FORGOTTEN_STORAGE)?.max(self.forgotten(FORGOTTEN_DEFINITION)?) > Some(after) {
            return Ok(None);
        }
        let (mut storages, mut tables, mut types) = (Vec::new(), Vec::new(), Vec::new());
        for row in scan_rows(FORMER_STORAGE, self.access)?.iter().filter(|row| row.position > after) {
            let table = decode(&row.value)?.into_table(row.position)?;
            let renewal = self.access.get(&renewal::key(table.id.serial))?;
            let renewal = renewal.map(|it| encoding::decode(&it.value)).transpose().map_err(|_| unreadable())?;
            storages.push(FormerStorage { table, ended_at: row.position, renewal });
        }
        storages.sort_by_key(|former| former.ended_at);
        for row in self.former_definitions(after)? {
            match decode(&row.value)? {
                Entry::Type(stored) => types.push((row.position, *stored)),
                entry => tables.push((row.position, entry.into_table(row.position)?)),
            }
        }
        Ok(Some(Past { after, storages, tables, types: types.into() }))
    }

    /// The definitions that a storage has had, each with the position before which it held. `last` is its present one, or the one with
    /// which it has ended. That also holds for the changes of the transaction that ended it, which may have dropped its types.
    pub fn definitions(
        &mut self,
        past: &Past,
        last: &Arc<Table>,
        ended_at: Option<Position>,
    ) -> Result<Vec<(Position, Arc<Table>)>> {
        let (mut all, mut from, end) = (Vec::new(), past.after, ended_at.unwrap_or(Position::MAX));
        loop {
            let former = past.tables.iter().find(|(until, it)| *until > from && it.id == last.id);
            let table = self.complete_at(past, from, former.map_or(last, |(_, it)| it))?;
            let is_used = |oid| table.columns.iter().any(|it| uses_type((it.of, it.modifier), oid));
            let retyped = past.types.iter().find(|(until, it)| *until > from && is_used(it.oid()));
            let until = [former.map(|it| it.0), retyped.map(|it| it.0)].into_iter().flatten().fold(end, Position::min);
            all.push((until, table));
            if until == end {
                break;
            }
            from = until;
        }
        if ended_at.is_some() {
            all.push((Position::MAX, self.complete_at(past, from, last)?));
        }
        Ok(all)
    }

    /// Format 12's release notes former storages only once this has been done.
    pub(super) fn have_storages_noted(&mut self) -> Result<(), Stop> {
        self.forget_through(FORGOTTEN_STORAGE, Position::MIN)
    }

    /// For a table whose rows are about to be discarded.
    pub(super) fn note_former_storage(&mut self, table: &Table) -> Result {
        if table.is_new() || !table.is_publishable() {
            return Ok(());
        }
        // One transaction may end thousands, and must not read them all each time.
        let some = self.access.scan(&all_of(FORMER_STORAGE), Direction::Forward, STORAGES_MAX)?.rows;
        let oldest = some.iter().min_by_key(|(_, row)| row.position).filter(|(_, row)| row.position < Position::MAX);
        if let Some((key, oldest)) = oldest.filter(|_| some.len() == STORAGES_MAX) {
            self.access.delete(key.clone())?;
            self.access.delete(renewal::key(decode(&oldest.value)?.into_table(oldest.position)?.id.serial))?;
            self.forget_through(FORGOTTEN_STORAGE, oldest.position)?;
        }
        self.access.put(key(FORMER_STORAGE, &table.id.serial.to_string()), encoding::encode(&kept_of(table)).into())?;
        Ok(())
    }

    pub(super) fn former_storage(&mut self, serial: u32) -> Result<Arc<Table>> {
        let row = self.access.get(&key(FORMER_STORAGE, &serial.to_string()))?.ok_or_else(unreadable)?;
        Ok(decode(&row.value)?.into_table(row.position)?)
    }

    /// For the table of this name, which is about to become `new`, or else to lose the name.
    pub(super) fn note_former_table(&mut self, name: &str, new: Option<&Table>) -> Result<(), Stop> {
        if super::is_temporary(name) {
            return Ok(());
        }
        let Some(row) = self.access.get(&key(TABLE, name))? else { return Ok(()) };
        let Ok(old) = decode(&row.value).and_then(|it| it.into_table(row.position)) else { return Ok(()) };
        if old.is_new() || !old.is_publishable() || new.is_some_and(|new| new.id != old.id || reads_alike(&old, new)) {
            return Ok(());
        }
        self.note_former_definition(old.id.serial, &kept_of(&old))
    }

    /// The same for a type.
    pub(super) fn note_former_type(&mut self, name: &str, new: Option<&StoredType>) -> Result<(), Stop> {
        let Some(row) = self.access.get(&key(TYPE, name))? else { return Ok(()) };
        let Ok(Entry::Type(old)) = decode(&row.value) else { return Ok(()) };
        match new.is_some_and(|new| has_values_of(new, &old)) {
            true => Ok(()),
            false => self.note_former_definition(old.serial, &Entry::Type(old)),
        }
    }

    fn note_former_definition(&mut self, serial: u32, entry: &Entry) -> Result<(), Stop> {
        let noted = Bytes::from([NOTED, &serial.to_be_bytes()].concat());
        if self.access.scratch().get(&noted).is_some() {
            return Ok(());
        }
        self.access.scratch().set(noted, Some(Bytes::new()));
        let all = all_of(FORMER_DEFINITION);
        let number = self.access.scan(&all, Direction::Backward, 1)?.rows.first().map_or(0, |it| number_in(&it.0) + 1);
        // Two for each that comes, so that the excess of one large transaction goes in time.
        for (key, row) in self.access.scan(&all, Direction::Forward, 2)?.rows {
            if number_in(&key) + DEFINITIONS_MAX <= number && row.position < Position::MAX {
                self.access.delete(key)?;
                self.forget_through(FORGOTTEN_DEFINITION, row.position)?;
            }
        }
        self.access.put(key(FORMER_DEFINITION, &format!("{number:016x}")), encoding::encode(entry).into()).map(drop)
    }

    /// Those that ended after `position`, in that order.
    fn former_definitions(&mut self, position: Position) -> Result<Vec<Row>, Stop> {
        const PAGE: usize = 16;
        let (mut span, mut rows) = (all_of(FORMER_DEFINITION), Vec::new());
        loop {
            let page = self.access.scan(&span, Direction::Backward, PAGE)?;
            rows.extend(page.rows.iter().map(|(_, row)| row.clone()).filter(|row| row.position > position));
            if page.rows.iter().any(|(_, row)| row.position <= position)
                || !page.advance(&mut span, Direction::Backward)
            {
                rows.reverse();
                return Ok(rows);
            }
        }
    }

    fn complete_at(&mut self, past: &Past, position: Position, table: &Arc<Table>) -> Result<Arc<Table>> {
        self.types_at = Some(TypesAt(position, past.types.clone()));
        let table = self.complete_table(table.clone());
        self.types_at = None;
        table
    }

    fn forgotten(&mut self, kind: u8) -> Result<Option<Position>, Stop> {
        // One that cannot be read vouches for nothing.
        Ok(self.access.get(&key(kind, ""))?.map(|row| encoding::decode(&row.value).unwrap_or(row.position)))
    }

    fn forget_through(&mut self, kind: u8, position: Position) -> Result<(), Stop> {
        if self.forgotten(kind)? < Some(position) {
            self.access.put(key(kind, ""), encoding::encode(&position).into())?;
        }
        Ok(())
    }
}

fn all_of(kind: u8) -> Span {
    Span::prefix(&Fragment::SCHEMA.key(&[kind]))
}

fn number_in(key: &[u8]) -> u64 {
    let digits = key.get(Fragment::BYTES + 1..key.len() - 1).and_then(|it| str::from_utf8(it).ok());
    digits.and_then(|it| u64::from_str_radix(it, 16).ok()).unwrap_or(0)
}

/// Without the texts, which a consumer is not sent.
fn kept_of(table: &Table) -> Entry {
    let mut kept = Table { checks: vec![], comments: vec![], triggers: None, ..table.clone() };
    kept.columns.iter_mut().for_each(|column| column.default = None);
    Entry::of_table(kept)
}

/// Whether a consumer would be sent the same under both.
fn reads_alike(old: &Table, new: &Table) -> bool {
    let shown = |it: &TableColumn| (it.of, it.modifier, it.is_hidden, it.generation.is_some());
    let is_alike = |(old, new): (&TableColumn, &TableColumn)| old.name == new.name && shown(old) == shown(new);
    old.columns.len() == new.columns.len()
        && old.columns.iter().zip(&new.columns).all(is_alike)
        && old.key_columns() == new.key_columns()
}

/// Whether every value of `old` reads the same under `new`.
fn has_values_of(new: &StoredType, old: &StoredType) -> bool {
    let is_kept = |label: &(i64, String)| new.labels().binary_search(label).is_ok();
    let names = |it: &StoredType| match &it.kind {
        TypeKind::Composite(fields) => Vec::from_iter(fields.iter().map(|field| field.name.clone())),
        _ => Vec::new(),
    };
    new.serial == old.serial
        && new.parts() == old.parts()
        && names(new) == names(old)
        && old.labels().iter().all(is_kept)
}
