//! Which tables a consumer follows after some position, and what each has been since.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Access, Position};

use super::{Holdings, cannot_go_on};
use crate::catalog::{Actions, Catalog, Privilege, Renewal, Sending, Table, Term};
use crate::error::{Result, fail, sqlstate};
use crate::role::{Grantee, Requirement};

/// What a consumer has asked for, and what it has had.
pub struct Consumer {
    pub publications: Vec<String>,
    pub holdings: Holdings,
    /// It may have had changes up to here.
    pub offered: Position,
}

/// One storage of a table, which may have ended.
pub(super) struct Followed {
    /// As it was last.
    pub table: Arc<Table>,
    /// Each with the position before which it held.
    definitions: Vec<(Position, Arc<Table>)>,
    pub terms: Vec<Term>,
    pub ended_at: Option<Position>,
    /// Whether the table went on in another storage, and so was truncated or rewritten.
    pub has_successor: bool,
    /// How that is sent, if it can be.
    pub ending: Option<Sending>,
    /// Where it took the place of another, and how that is sent.
    pub beginning: Option<(Position, Option<Sending>)>,
    /// See [`Table::later_key`]: where the index of such a key was built, for each owner.
    pub key_built_at: Vec<(tidemark_base::OwnerId, Position)>,
}

pub(super) struct Selection {
    pub followed: Vec<Arc<Followed>>,
    pub holdings: Holdings,
    /// The publications' serials, in order.
    pub serials: Vec<u32>,
}

impl Followed {
    /// What is published of a change at `position`. None if it is not even counted.
    pub fn actions_at(&self, position: Position) -> Option<Actions> {
        self.terms.iter().filter(|term| term.covers(position)).map(|term| term.actions).reduce(Actions::and)
    }

    pub fn table_at(&self, position: Position) -> &Arc<Table> {
        self.definitions.iter().find(|(until, _)| position < *until).map_or(&self.table, |(_, table)| table)
    }

    /// Whether its end is sent as a `TRUNCATE`.
    pub fn is_truncated(&self) -> bool {
        let actions = self.ended_at.and_then(|at| self.actions_at(at));
        self.ending == Some(Sending::Reload) && actions.is_some_and(|it| it.has(Actions::TRUNCATE))
    }

    /// Has `self` go on from the `former` storage of its table.
    fn succeed(&mut self, former: &mut Self, renewal: Option<Renewal>) {
        let Some(at) = former.ended_at else { return };
        let (table, actions) = (self.table_at(at), self.actions_at(at).unwrap_or(Actions::NONE));
        let mut renewal = renewal.unwrap_or_else(|| Renewal::between(&former.table, table));
        renewal.changes_keys |= former.table.key_columns() != table.key_columns();
        (former.has_successor, former.ending) = (true, renewal.sending(actions, table));
        former.take_names_of(table);
        self.beginning = Some((at, former.ending));
    }

    /// The transaction that ended it may have renamed the table, or renamed or dropped a column afterwards, and a consumer is sent what that left.
    fn take_names_of(&mut self, successor: &Table) {
        let Some((_, last)) = self.definitions.last_mut() else { return };
        let last = Arc::make_mut(last);
        last.name.clone_from(&successor.name);
        let key = last.primary_key().map_or(Vec::new(), |(_, columns)| columns.to_vec());
        for (at, (column, later)) in last.columns.iter_mut().zip(&successor.columns).enumerate() {
            if later.is_hidden {
                column.is_hidden |= !key.contains(&at);
            } else {
                column.name.clone_from(&later.name);
            }
        }
    }
}

impl Consumer {
    /// A `grantee` must be able to read all of it.
    pub(super) fn select(
        &self,
        after: Position,
        grantee: Option<&Grantee>,
        access: &mut dyn Access,
    ) -> Result<Selection> {
        let (mut catalog, mut terms, mut serials) = (Catalog::new(access), Vec::new(), Vec::new());
        for name in &self.publications {
            let absent = || fail(sqlstate::UNDEFINED_OBJECT, format!("publication \"{name}\" does not exist"));
            let publication = catalog.publication(name)?.ok_or_else(absent)?;
            if publication.forgotten_through > after {
                return Err(cannot_go_on(format_args!("publication {name} has changed too often since")).into());
            }
            terms.extend(publication.terms.iter().filter(|term| term.until.is_none_or(|until| until > after)));
            serials.push(publication.first_serial.unwrap_or(publication.serial));
        }
        serials.sort_unstable();
        serials.dedup();
        let past = catalog.past(after)?;
        let past = past.ok_or_else(|| cannot_go_on("too many tables have been dropped, truncated or altered since"))?;
        let mut storages = Vec::from_iter(past.storages.iter().map(|it| (it.table.clone(), Some(it.ended_at))));
        storages.extend(catalog.tables()?.into_iter().filter(|it| it.is_publishable()).map(|table| (table, None)));
        let newest = BTreeMap::from_iter(storages.iter().map(|(table, _)| (table.oid_serial(), table)));
        let (mut followed, mut last_of_table) = (Vec::<Followed>::new(), BTreeMap::new());
        for (at, (table, ended_at)) in storages.iter().enumerate() {
            let is_meant = |term: &&Term| term.is_for(table) && ended_at.is_none_or(|end| term.from <= end);
            let terms = Vec::from_iter(terms.iter().filter(is_meant).copied());
            if terms.is_empty() {
                continue;
            }
            let grants = &newest[&table.oid_serial()].grants;
            grantee
                .map_or(Ok(()), |it| it.check([&Requirement::new(Privilege::Select, "table", &table.name, grants)]))?;
            table.require_restored()?;
            self.holdings.check(table, self.offered.max(after), catalog.access)?;
            let mut storage = Followed {
                table: table.clone(),
                definitions: catalog.definitions(&past, table, *ended_at)?,
                terms,
                ended_at: *ended_at,
                has_successor: false,
                ending: None,
                beginning: None,
                key_built_at: key_built_at(table, catalog.access)?,
            };
            let renewal = past.storages.get(at).and_then(|it| it.renewal);
            if let Some((former, renewal)) = last_of_table.insert(table.oid_serial(), (followed.len(), renewal)) {
                storage.succeed(&mut followed[former], renewal);
            }
            followed.push(storage);
        }
        let holdings = Holdings::of(storages.iter().map(|(table, _)| &**table), access);
        Ok(Selection { followed: followed.into_iter().map(Arc::new).collect(), holdings, serials })
    }
}

fn key_built_at(table: &Table, access: &mut dyn Access) -> Result<Vec<(tidemark_base::OwnerId, Position)>> {
    let Some(index) = table.later_key() else { return Ok(Vec::new()) };
    let mut all = Vec::new();
    for owner in super::holdings::fragments(table, access).into_iter().map(|it| it.owner) {
        all.extend(access.get(&index.progress_key(owner))?.map(|row| (owner, row.position)));
    }
    Ok(all)
}
