//! Portals: prepared statements that have been bound to parameters. They last until their transaction ends.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidemark_executor::{Digest, Statement};
use tidemark_sql::Description;
use tidemark_value::{Result, SqlError, Value, sqlstate};

use crate::cursors::Change;
use crate::errors;
use crate::protocol::reply::Formats;
use crate::replies::Cursor;
use crate::statements::{Kind, Prepared};

pub struct Portals {
    by_name: ByName,
    /// The names of queries that have been bound since the transaction's last write, and may not have been executed.
    bound_queries: Vec<String>,
    /// The names of those whose later rows could show a [`Change`].
    watched: BTreeSet<String>,
    /// How many have ever been bound.
    bound: u64,
    count_max: usize,
}

/// The unnamed portal has the name "". Most clients use no other, so it needs no table.
#[derive(Default)]
struct ByName {
    unnamed: Option<Portal>,
    named: FxHashMap<String, Portal>,
}

pub struct Portal {
    pub prepared: Arc<Prepared>,
    pub formats: Formats,
    pub progress: PortalProgress,
    /// How many were bound before it.
    pub number: u64,
    /// The one at its Bind, under which PostgreSQL would find its tables.
    pub search_path: Option<String>,
    /// See [`tidemark_executor::Call::sent`].
    pub sent: Option<Digest>,
    /// How many calls came before its own, if it is being fetched.
    pub earlier_calls: usize,
    /// Whether it locks rows, and a call that can write has come since its own.
    pub precedes_write: bool,
}

pub enum PortalProgress {
    Bound(Vec<Value>),
    /// Its query has been called, and the client fetches the rows in parts.
    Fetching(Cursor),
    /// It can write, and another write came between its Bind and its Execute. See [`Portals::start_before_write`].
    Overtaken,
    /// Its rows were computed before a [`Change`] that they would have shown in PostgreSQL.
    Outdated,
    Done,
}

/// A query that must be called now, though its client has yet to execute it.
pub struct EarlyCall {
    pub statement: Arc<Statement>,
    pub parameters: Vec<Value>,
    /// Where its answer is to be kept.
    pub cursor: Cursor,
}

impl Portals {
    pub fn new(count_max: usize) -> Self {
        Self { by_name: ByName::default(), bound_queries: Vec::new(), watched: BTreeSet::new(), bound: 0, count_max }
    }

    pub fn get_mut(&mut self, name: &str) -> Result<&mut Portal> {
        let missing = || SqlError::new(sqlstate::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"));
        self.by_name.get_mut(name).ok_or_else(missing)
    }

    /// The unnamed portal replaces itself. Any other name must be free.
    pub fn bind(
        &mut self,
        name: String,
        prepared: Arc<Prepared>,
        formats: Formats,
        (values, sent): (Vec<Value>, Option<Digest>),
        search_path: Option<&str>,
    ) -> Result<()> {
        if !name.is_empty() && self.by_name.named.contains_key(&name) {
            return Err(SqlError::new(sqlstate::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        if !name.is_empty() && self.by_name.named.len() + usize::from(self.by_name.unnamed.is_some()) >= self.count_max
        {
            return Err(errors::too_many("portals", self.count_max));
        }
        self.watched.remove(&name);
        if let Kind::Query(statement, it) = &prepared.kind
            && it.columns.is_some()
            && !statement.is_write()
        {
            self.bound_queries.push(name.clone());
            let is_watched = it.locks_rows || Change::ALL.iter().any(|change| change.shows_in(it));
            self.watched.extend(is_watched.then(|| name.clone()));
        }
        let (progress, search_path) = (PortalProgress::Bound(values), search_path.map(str::to_owned));
        let (number, earlier_calls, precedes_write) = (self.bound, 0, false);
        let portal = Portal { prepared, formats, progress, number, search_path, sent, earlier_calls, precedes_write };
        match name.is_empty() {
            true => self.by_name.unnamed = Some(portal),
            false => drop(self.by_name.named.insert(name, portal)),
        }
        self.bound += 1;
        Ok(())
    }

    /// Whether there is none that a call could bear on, but for an unnamed one that has been executed.
    pub fn are_done(&self) -> bool {
        self.by_name.named.is_empty()
            && self.by_name.unnamed.as_ref().is_none_or(|it| matches!(it.progress, PortalProgress::Done))
    }

    /// Leaves the unnamed portal as a Bind and an Execute of all its rows would.
    pub fn bind_and_finish(&mut self, prepared: Arc<Prepared>, formats: Formats) {
        let (progress, number, (search_path, sent, earlier_calls, precedes_write)) =
            (PortalProgress::Done, self.bound, Default::default());
        self.by_name.unnamed =
            Some(Portal { prepared, formats, progress, number, search_path, sent, earlier_calls, precedes_write });
        self.bound += 1;
    }

    /// For an Execute. It leaves the portal [`PortalProgress::Done`], and returns what it was.
    pub fn start(&mut self, name: &str) -> Result<Portal> {
        self.bound_queries.pop_if(|bound| bound == name);
        let Portal { prepared, formats, progress, number, search_path, sent, earlier_calls, precedes_write } =
            self.get_mut(name)?;
        let progress = std::mem::replace(progress, PortalProgress::Done);
        Ok(Portal {
            prepared: prepared.clone(),
            formats: formats.clone(),
            progress,
            number: *number,
            search_path: search_path.take(),
            sent: *sent,
            earlier_calls: *earlier_calls,
            precedes_write: *precedes_write,
        })
    }

    /// Whether [`Self::start_before_write`] may have anything to do.
    pub fn has_bound_queries(&self) -> bool {
        !self.bound_queries.is_empty()
    }

    /// In PostgreSQL a query takes its snapshot at Bind, and so does not see what its transaction writes between Bind
    /// and Execute. Here calls run in order, so before a write each such query is called, and its answer is kept.
    ///
    /// One that can write itself must have no effect unless it is executed, so executing it will be refused. So will
    /// one that was bound under another `search_path`.
    pub fn start_before_write(&mut self, search_path: Option<&str>) -> Vec<EarlyCall> {
        let mut calls = Vec::new();
        for name in self.bound_queries.drain(..) {
            let Some(Portal { prepared, progress, search_path: bound_under, .. }) = self.by_name.get_mut(&name) else {
                continue;
            };
            let (Kind::Query(statement, description), PortalProgress::Bound(values)) = (&prepared.kind, &mut *progress)
            else {
                continue;
            };
            if statement.is_write() || description.columns.is_none() {
                continue;
            } else if description.can_write || bound_under.as_deref() != search_path {
                *progress = PortalProgress::Overtaken;
            } else {
                let cursor = Cursor::default();
                calls.push(EarlyCall {
                    statement: statement.clone(),
                    parameters: std::mem::take(values),
                    cursor: cursor.clone(),
                });
                *progress = PortalProgress::Fetching(cursor);
            }
        }
        calls
    }

    /// Those of the portals that are being fetched in parts.
    pub fn open_queries(&self) -> impl Iterator<Item = &Description> {
        self.by_name.values().filter_map(|portal| match (&portal.prepared.kind, &portal.progress) {
            (Kind::Query(statement, it), PortalProgress::Fetching(_)) if !statement.is_write() => Some(&**it),
            _ => None,
        })
    }

    /// Whether [`Self::note_change`] may have anything to do.
    pub fn is_watching(&self) -> bool {
        let mut watched = self.watched.iter().filter_map(|name| self.by_name.get(name));
        watched.any(|portal| matches!(portal.progress, PortalProgress::Fetching(_)))
    }

    /// `cause` is where the answer of the call that makes the change is kept.
    pub fn note_change(&mut self, change: Change, cause: Option<&Cursor>) {
        for name in &self.watched {
            if let Some(Portal { prepared, progress, precedes_write, .. }) = self.by_name.get_mut(name)
                && let Kind::Query(_, description) = &prepared.kind
                && matches!(&*progress, PortalProgress::Fetching(it) if cause.is_none_or(|own| !Arc::ptr_eq(own, it)))
            {
                *precedes_write |= change.may_hit_locked_row(description);
                if change.shows_in(description) {
                    *progress = PortalProgress::Outdated;
                }
            }
        }
    }

    /// For a rollback to after the first `kept` calls. A portal outlasts its own call if it was bound before the savepoint, but
    /// nothing watches the rows that it locks any more.
    pub fn note_rollback(&mut self, kept: usize) {
        for portal in self.by_name.values_mut().filter(|portal| portal.earlier_calls >= kept) {
            if matches!((&portal.prepared.kind, &portal.progress), (Kind::Query(_, it), PortalProgress::Fetching(_)) if it.locks_rows)
            {
                portal.progress = PortalProgress::Outdated;
            }
        }
    }

    pub fn remove(&mut self, name: &str) {
        self.watched.remove(name);
        self.by_name.remove(name);
    }

    /// How many have ever been bound.
    pub fn count(&self) -> u64 {
        self.bound
    }

    /// Whether any that has a name has one of these `numbers`.
    pub fn has_named(&self, numbers: std::ops::Range<u64>) -> bool {
        self.by_name.named.values().any(|portal| numbers.contains(&portal.number))
    }

    /// The number of the oldest that has a name, and has yet to be executed.
    pub fn oldest_unexecuted(&self) -> Option<u64> {
        let unexecuted = self.by_name.named.values().filter(|it| matches!(it.progress, PortalProgress::Bound(_)));
        unexecuted.map(|portal| portal.number).min()
    }

    /// Closes all but the first `count` that were ever bound.
    pub fn close_after(&mut self, count: u64) {
        self.by_name.retain(|portal| portal.number < count);
    }

    /// Closes those whose calls have failed or never ran.
    pub fn close_unanswered(&mut self) {
        self.by_name.retain(|it| !matches!(&it.progress, PortalProgress::Fetching(rows) if rows.lock().is_none()));
    }

    pub fn clear(&mut self) {
        self.by_name = ByName::default();
        self.watched.clear();
        self.bound_queries.clear();
        self.bound_queries.shrink_to(4);
    }
}

impl ByName {
    fn get(&self, name: &str) -> Option<&Portal> {
        if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) }
    }

    fn get_mut(&mut self, name: &str) -> Option<&mut Portal> {
        if name.is_empty() { self.unnamed.as_mut() } else { self.named.get_mut(name) }
    }

    fn remove(&mut self, name: &str) -> Option<Portal> {
        if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) }
    }

    fn values(&self) -> impl Iterator<Item = &Portal> {
        self.unnamed.iter().chain(self.named.values())
    }

    fn values_mut(&mut self) -> impl Iterator<Item = &mut Portal> {
        self.unnamed.iter_mut().chain(self.named.values_mut())
    }

    fn retain(&mut self, is_kept: impl Fn(&Portal) -> bool) {
        self.unnamed.take_if(|portal| !is_kept(portal));
        self.named.retain(|_, portal| is_kept(portal));
    }
}
