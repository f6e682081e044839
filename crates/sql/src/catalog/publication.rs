//! Publications, and the tables that have lost their storage while there were any. All this is a disk format, from format 12 on.
//!
//! A consumer may be far behind, and old versions of the catalog are soon forgotten. So a publication itself says from when and
//! until when it had each table, and a table that is dropped or truncated leaves its definition behind.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Position, Row, Stop, encoding};

use super::{Catalog, Table, decode, key, scan_rows, unreadable};
use crate::error::{Checked, Result};

const PUBLICATION: u8 = b'b';
const FORMER_STORAGE: u8 = b'B';
/// Its one entry is there once there has been a publication: the position of the last former storage that has been forgotten.
const FORGOTTEN_STORAGE: u8 = b'c';
/// How many ended terms a publication remembers, and how many former storages the catalog does.
const REMEMBERED_MAX: usize = 256;
/// A statement cannot know where it will commit. It stores this, which is read as the position of the entry.
const NOW: Position = Position::MAX;

#[derive(Clone, Debug, Encode, Decode)]
pub struct Publication {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub serial: u32,
    #[n(2)]
    pub actions: Actions,
    #[n(3)]
    pub terms: Vec<Term>,
    /// The end of the last term that is no longer listed.
    #[n(4)]
    pub forgotten_through: Position,
    /// It is only shown, since no table has partitions.
    #[n(5)]
    pub is_via_root: bool,
}

/// Which kinds of changes are published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Actions(u8);

/// A stretch of the serial order in which a publication had a table.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Term {
    /// Its [`Table::oid_serial`]. None is every table.
    #[n(0)]
    pub table: Option<u32>,
    #[n(1)]
    pub actions: Actions,
    /// The least position for what the publication was made with, so that an older slot misses nothing.
    #[n(2)]
    pub from: Position,
    #[n(3)]
    pub until: Option<Position>,
}

/// A table as it was when it was dropped, truncated or rewritten.
pub struct FormerStorage {
    pub table: Arc<Table>,
    pub ended_at: Position,
}

impl Actions {
    pub const NONE: Self = Self(0);
    pub const INSERT: Self = Self(1);
    pub const UPDATE: Self = Self(2);
    pub const DELETE: Self = Self(4);
    pub const TRUNCATE: Self = Self(8);
    pub const ALL: Self = Self(15);
    pub const NAMES: [(&str, Self); 4] =
        [("insert", Self::INSERT), ("update", Self::UPDATE), ("delete", Self::DELETE), ("truncate", Self::TRUNCATE)];

    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn has(self, action: Self) -> bool {
        self.0 & action.0 != 0
    }
}

impl Term {
    pub fn is_for(&self, table: &Table) -> bool {
        table.is_publishable() && self.table.is_none_or(|serial| serial == table.oid_serial())
    }

    pub fn covers(&self, position: Position) -> bool {
        self.from <= position && self.until.is_none_or(|until| position < until)
    }
}

impl Table {
    pub fn is_publishable(&self) -> bool {
        self.is_populated.is_none() && !self.id.is_temporary()
    }
}

impl Publication {
    /// `tables` is as in [`Term::table`].
    pub fn new(name: String, serial: u32, actions: Actions, tables: impl Iterator<Item = Option<u32>>) -> Self {
        let terms = tables.map(|table| Term { table, actions, from: Position::MIN, until: None }).collect();
        Self { name, serial, actions, terms, forgotten_through: Position::MIN, is_via_root: false }
    }

    /// Those that it has now, which may include some that have been dropped.
    pub fn tables(&self) -> impl Iterator<Item = Option<u32>> {
        self.terms.iter().filter(|term| term.until.is_none()).map(|term| term.table)
    }

    pub fn has_all_tables(&self) -> bool {
        self.tables().any(|table| table.is_none())
    }

    pub fn has(&self, table: &Table) -> bool {
        self.terms.iter().any(|term| term.until.is_none() && term.is_for(table))
    }

    pub fn add(&mut self, table: Option<u32>) {
        self.terms.push(Term { table, actions: self.actions, from: NOW, until: None });
    }

    pub fn remove(&mut self, table: Option<u32>) {
        self.terms.iter_mut().filter(|it| it.table == table && it.until.is_none()).for_each(|it| it.until = Some(NOW));
        let ended = || self.terms.iter().filter_map(|term| term.until);
        if let Some(oldest) = ended().min().filter(|&it| it < NOW && ended().count() > REMEMBERED_MAX) {
            self.terms.retain(|term| term.until != Some(oldest));
            self.forgotten_through = oldest;
        }
    }

    fn of(row: &Row) -> Checked<Self> {
        let mut publication: Self = encoding::decode(&row.value).map_err(|_| unreadable())?;
        for term in &mut publication.terms {
            let now = [Some(&mut term.from), term.until.as_mut()].into_iter().flatten().filter(|it| **it == NOW);
            now.for_each(|it| *it = row.position);
        }
        Ok(publication)
    }
}

impl Catalog<'_> {
    pub fn publication(&mut self, name: &str) -> Result<Option<Publication>> {
        Ok(self.read_row(key(PUBLICATION, name))?.as_ref().map(Publication::of).transpose()?)
    }

    /// By name. No plan may depend on this.
    pub fn publications(&mut self) -> Result<Vec<Publication>> {
        Ok(scan_rows(PUBLICATION, self.access)?.iter().map(Publication::of).collect::<Checked<_>>()?)
    }

    pub fn put_publication(&mut self, publication: &Publication) -> Result<(), Stop> {
        if self.access.get(&key(FORGOTTEN_STORAGE, ""))?.is_none() {
            self.forget_storage_through(Position::MIN)?;
        }
        self.access.put(key(PUBLICATION, &publication.name), encoding::encode(publication).into()).map(drop)
    }

    pub fn remove_publication(&mut self, name: &str) -> Result<(), Stop> {
        self.access.delete(key(PUBLICATION, name))
    }

    /// For a table whose rows are about to be discarded.
    pub(super) fn note_former_storage(&mut self, table: &Table) -> Result {
        if table.is_new() || !table.is_publishable() || self.access.get(&key(FORGOTTEN_STORAGE, ""))?.is_none() {
            return Ok(());
        }
        let all = scan_rows(FORMER_STORAGE, self.access)?;
        let oldest = all.iter().min_by_key(|row| row.position).filter(|row| row.position < NOW);
        if let Some(oldest) = oldest.filter(|_| all.len() >= REMEMBERED_MAX) {
            self.access.delete(former_storage_key(&*former_table(oldest)?))?;
            self.forget_storage_through(oldest.position)?;
        }
        let entry = encoding::encode(&super::Entry::of_table(table.clone()));
        self.access.put(former_storage_key(table), entry.into())?;
        Ok(())
    }

    /// Those that ended after `position`, in that order. None if some of them have been forgotten.
    pub fn former_storages(&mut self, position: Position) -> Result<Option<Vec<FormerStorage>>> {
        let forgotten = self.access.get(&key(FORGOTTEN_STORAGE, ""))?;
        let forgotten = forgotten.map_or(Ok(Position::MIN), |row| encoding::decode(&row.value));
        if forgotten.map_err(|_| unreadable())? > position {
            return Ok(None);
        }
        let mut all = Vec::new();
        for row in scan_rows(FORMER_STORAGE, self.access)?.iter().filter(|row| row.position > position) {
            let table = former_table(row)?;
            // The types of its columns may have gone with it, and then any change that needs them is refused.
            let table = crate::Error::apart(self.complete_table(table.clone()))?.unwrap_or(table);
            all.push(FormerStorage { table, ended_at: row.position });
        }
        all.sort_by_key(|former| former.ended_at);
        Ok(Some(all))
    }

    /// It differs in a cluster that has been restored from this one's backup.
    pub fn history(&mut self) -> Result<Position, Stop> {
        Ok(self.restored_at()?.unwrap_or_default())
    }

    fn forget_storage_through(&mut self, position: Position) -> Result<(), Stop> {
        self.access.put(key(FORGOTTEN_STORAGE, ""), encoding::encode(&position).into()).map(drop)
    }
}

fn former_storage_key(table: &Table) -> bytes::Bytes {
    key(FORMER_STORAGE, &table.id.serial.to_string())
}

fn former_table(row: &Row) -> Checked<Arc<Table>> {
    decode(&row.value)?.into_table(row.position)
}
