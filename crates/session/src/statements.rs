//! A connection's prepared statements.

use std::borrow::Cow;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_executor::Statement;
use tidemark_sql::{Column, Command, Declaration, Description, Motion};
use tidemark_value::{Result, SqlError, Zone, sqlstate};

use crate::known::Known;
use crate::memory::Reserve;
use crate::{KnownStatements, errors, settings};
use tidemark_base::Reservation;

pub struct Statements {
    /// The unnamed statement has the name "".
    by_name: FxHashMap<String, Arc<Prepared>>,
    /// What each name stood for before it was changed, since the first [`Self::savepoint`]. A Parse or Close is done at
    /// once, but never happened if a call before it turns out to fail.
    undo: Option<Vec<(String, Option<Arc<Prepared>>)>>,
    memory: Reservation,
    count_max: usize,
}

pub struct Prepared {
    /// The parameters' types as the client knows them, which may be finer than ours.
    pub oids: Vec<u32>,
    pub kind: Kind,
    /// Only for others to see. A query has its text in its statement.
    pub command_text: Option<Arc<String>>,
    /// Set for a query whose statement is shared with other connections.
    pub known: Option<Arc<Known>>,
    pub types: Mutex<TypesState>,
    /// That in which it was prepared, if it has local times.
    pub zone: Option<Zone>,
    /// Roughly the memory that it takes.
    bytes: usize,
}

/// How it stands with the types that were inferred for a statement's parameters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TypesState {
    Untold,
    /// A run has found that the statement does not fit the schema. Its client has not been told the types, so they may change.
    Outdated,
    /// Its client may send their binary forms from now on.
    Told,
}

pub enum Kind {
    Empty,
    /// One that the session runs by itself, such as BEGIN or SET.
    Command(Box<Command>),
    Query(Arc<Statement>, Arc<Description>),
    Declare(Box<Declaration>, Arc<Statement>),
    /// With the columns that its cursor had when it was prepared, if it returns rows.
    Fetch(Motion, Option<Vec<Column>>),
}

/// A state of the [`Statements`] to go back to.
#[derive(Clone, Copy)]
pub struct Savepoint(usize);

impl Statements {
    pub fn new(memory: Reservation, count_max: usize) -> Self {
        Self { by_name: FxHashMap::default(), undo: None, memory, count_max }
    }

    pub fn get(&self, name: &str) -> Result<&Arc<Prepared>> {
        self.by_name.get(name).ok_or_else(|| {
            SqlError::new(sqlstate::INVALID_SQL_STATEMENT_NAME, format!("prepared statement \"{name}\" does not exist"))
        })
    }

    /// The unnamed statement replaces itself. Any other name must be free.
    pub fn insert(&mut self, name: String, prepared: Prepared) -> Result<()> {
        if !name.is_empty() && self.by_name.contains_key(&name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(sqlstate::DUPLICATE_PREPARED_STATEMENT, message));
        }
        if !name.is_empty() && self.by_name.len() >= self.count_max {
            return Err(errors::too_many("prepared statements", self.count_max));
        }
        self.memory.check_available(prepared.bytes)?;
        self.change(name, Some(Arc::new(prepared)));
        Ok(())
    }

    /// For the same statement with other types.
    pub fn replace(&mut self, name: &str, prepared: Prepared) {
        self.change(name.to_owned(), Some(Arc::new(prepared)));
    }

    /// A run has found that `statement` does not fit the schema.
    pub fn note_outdated(&self, statement: &Arc<Statement>) {
        for prepared in self.by_name.values() {
            let mut types = prepared.types.lock();
            if *types == TypesState::Untold
                && matches!(&prepared.kind, Kind::Query(it, _) if Arc::ptr_eq(it, statement))
            {
                *types = TypesState::Outdated;
            }
        }
    }

    pub fn remove(&mut self, name: &str) {
        if self.by_name.contains_key(name) {
            self.change(name.to_owned(), None);
        }
    }

    /// Removes all but the unnamed one.
    pub fn remove_named(&mut self) {
        let names: Vec<_> = self.by_name.keys().filter(|name| !name.is_empty()).cloned().collect();
        names.into_iter().for_each(|name| self.change(name, None));
    }

    pub fn savepoint(&mut self) -> Savepoint {
        Savepoint(self.undo.get_or_insert_default().len())
    }

    /// Undoes the changes since `savepoint`, if one is given, and gives up all savepoints.
    pub fn release_savepoints(&mut self, savepoint: Option<Savepoint>) {
        if let (Some(mut undo), Some(Savepoint(kept))) = (self.undo.take(), savepoint) {
            undo.drain(kept..).rev().for_each(|(name, before)| self.change(name, before));
        }
    }

    fn change(&mut self, name: String, prepared: Option<Arc<Prepared>>) {
        let bytes = |prepared: &Option<Arc<Prepared>>| prepared.as_ref().map_or(0, |prepared| prepared.bytes);
        let before = self.by_name.remove(&name);
        self.memory.force(self.memory.bytes() + bytes(&prepared) - bytes(&before));
        if let Some(undo) = &mut self.undo {
            undo.push((name.clone(), before));
        }
        self.by_name.extend(prepared.map(|prepared| (name, prepared)));
    }
}

impl Prepared {
    pub fn new(oids: Vec<u32>, kind: Kind, text_bytes: usize) -> Self {
        let mut prepared = Self {
            bytes: size_of::<Self>() + text_bytes + size_of_val(&oids[..]),
            oids,
            kind,
            command_text: None,
            known: None,
            zone: None,
            types: Mutex::new(TypesState::Untold),
        };
        // A short text can have many columns, as `SELECT *` does. The statement and its description both keep them.
        prepared.bytes += 2 * prepared.column_bytes();
        prepared
    }

    /// Has a query use the statement that the role's other connections have, if they have the same.
    pub fn shared(mut self, all: &KnownStatements, role: Option<u32>) -> Self {
        if let Kind::Query(statement, _) = &mut self.kind {
            *statement = self.known.insert(all.share(role, statement.clone())).statement.clone();
        }
        self
    }

    pub fn is_of_other_zone(&self, zone: &Zone) -> bool {
        self.zone.as_ref().is_some_and(|own| own.name() != zone.name())
    }

    pub fn column_bytes(&self) -> usize {
        let columns = match &self.kind {
            Kind::Declare(_, query) => query.results.as_deref().map(Cow::from),
            _ => self.columns(),
        };
        columns.iter().flat_map(|columns| columns.iter()).map(Column::footprint).sum()
    }

    /// None if it returns no rows.
    pub fn columns(&self) -> Option<Cow<'_, [Column]>> {
        match &self.kind {
            Kind::Query(_, description) => description.columns.as_deref().map(Cow::from),
            Kind::Command(command) => match &**command {
                Command::Show(name) => Some(settings::columns(name.as_deref()).into()),
                Command::Setting(calls) => Some(settings::call_columns(calls).into()),
                _ => None,
            },
            Kind::Fetch(_, columns) => columns.as_deref().map(Cow::from),
            Kind::Empty | Kind::Declare(..) => None,
        }
    }

    pub fn command(&self) -> &Command {
        match &self.kind {
            Kind::Command(command) => command,
            _ => &Command::Engine,
        }
    }
}
