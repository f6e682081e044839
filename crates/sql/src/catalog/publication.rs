//! Publications. They are a disk format, from format 12 on.
//!
//! A consumer may be far behind, and old versions of the catalog are soon forgotten. So a publication itself says from when and
//! until when its name stood for each table. One that is dropped or renamed leaves that to the next of its name.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidemark_base::{Position, Row, Stop, encoding};

use super::{Catalog, Table, key, own_name, scan_rows, unreadable};
use crate::error::{Checked, Result, fail, sqlstate};

const PUBLICATION: u8 = b'b';
/// The last that had a name which is now free, with all its terms ended. Format 12's release neither writes nor reads them.
const FORMER_PUBLICATION: u8 = b'a';
/// How many ended terms a publication remembers.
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
    /// That of the first publication whose terms it has taken over. Slots know it by that.
    #[n(6)]
    pub first_serial: Option<u32>,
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
        Self { name, serial, actions, terms, forgotten_through: Position::MIN, is_via_root: false, first_serial: None }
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
        self.forget_old_terms();
    }

    /// Goes on from the `former` holder of its name, which gave that up at `since`.
    fn take_over(&mut self, former: Self, since: Position) {
        let mut own = std::mem::replace(&mut self.terms, former.terms);
        own.retain(|term| term.until.is_none_or(|until| until > since));
        let last = self.terms.iter().enumerate().filter(|(_, term)| term.until == Some(since));
        let mut last = BTreeMap::from_iter(last.map(|(at, term)| ((term.table, term.actions.0), at)));
        for term in own {
            match (term.from <= since).then(|| last.remove(&(term.table, term.actions.0))).flatten() {
                Some(at) => self.terms[at].until = term.until,
                None => self.terms.push(Term { from: term.from.max(since), ..term }),
            }
        }
        self.forgotten_through = self.forgotten_through.max(former.forgotten_through);
        self.first_serial = former.first_serial.or(Some(former.serial));
        self.forget_old_terms();
    }

    fn forget_old_terms(&mut self) {
        let ended = || self.terms.iter().filter_map(|term| term.until);
        if let Some(oldest) = ended().min().filter(|&it| it < NOW && ended().count() > REMEMBERED_MAX) {
            self.terms.retain(|term| term.until != Some(oldest));
            self.forgotten_through = self.forgotten_through.max(oldest);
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

impl Table {
    /// Whether a delete cannot tell a consumer its whole key.
    #[inline]
    pub fn has_generated_key(&self) -> bool {
        self.key_columns().iter().any(|&at| self.columns[at].generation.is_some())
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

    pub fn put_publication(&mut self, mut publication: Publication) -> Result {
        self.have_storages_noted()?;
        if let Some(row) = self.access.get(&key(FORMER_PUBLICATION, &publication.name))? {
            self.access.delete(key(FORMER_PUBLICATION, &publication.name))?;
            // Format 12's release may have given the name away again.
            if self.publication(&publication.name)?.is_none() {
                publication.take_over(Publication::of(&row)?, row.position);
            }
        }
        self.access.put(key(PUBLICATION, &publication.name), encoding::encode(&publication).into())?;
        Ok(())
    }

    pub fn remove_publication(&mut self, mut publication: Publication) -> Result<(), Stop> {
        publication.terms.iter_mut().for_each(|term| term.until = term.until.or(Some(NOW)));
        self.access.put(key(FORMER_PUBLICATION, &publication.name), encoding::encode(&publication).into())?;
        self.access.delete(key(PUBLICATION, &publication.name))
    }

    /// Whether changes of this kind to `table` are published now. No plan may depend on this.
    pub fn publishes(&mut self, table: &Table, action: Actions) -> Result<bool> {
        Ok(table.is_publishable() && self.publications()?.iter().any(|it| it.actions.has(action) && it.has(table)))
    }

    /// Refuses to update or delete rows of a `table` that has no primary key, or only one that this transaction has added, if a slot
    /// would have to say which rows.
    #[inline(never)]
    pub fn require_nameable_rows(&mut self, table: &Table, action: Actions) -> Result {
        let (is_keyless, is_update) = (table.primary_key().is_none(), action == Actions::UPDATE);
        if !(is_keyless || is_update && !table.is_new()) || !self.publishes(table, action)? {
            return Ok(());
        }
        let (verb, changes) = if is_update { ("update", "updates") } else { ("delete from", "deletes") };
        let message = format!(
            "cannot {verb} table \"{}\" because it does not have a replica identity and publishes {changes}",
            own_name(&table.name)
        );
        let hint = match is_keyless {
            true => "Give the table a primary key, or publish only its inserts.",
            false => "Commit the primary key first.",
        };
        Err(fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint).into())
    }

    /// For a row that is about to lose its key, in a `table` that [has a generated one](Table::has_generated_key).
    #[cold]
    pub fn require_nameable_deletes(&mut self, table: &Table) -> Result {
        if !self.publishes(table, Actions::DELETE)? {
            return Ok(());
        }
        let name = own_name(&table.name);
        let message = format!("cannot delete from table \"{name}\", or change its keys, because it publishes deletes");
        let error = fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail("Its primary key has a generated column, and those are not sent.");
        Err(error.with_hint("Drop the column's expression, or do not publish the table's deletes.").into())
    }

    /// It differs in a cluster that has been restored from this one's backup.
    pub fn history(&mut self) -> Result<Position, Stop> {
        Ok(self.restored_at()?.unwrap_or_default())
    }
}
