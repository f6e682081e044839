//! Which tables a consumer follows after some position, by the catalog as it is now.

use std::sync::Arc;

use tidemark_base::{Access, Position};

use super::{Holdings, cannot_go_on};
use crate::catalog::{Actions, Catalog, Privilege, Table, Term};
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
    pub table: Arc<Table>,
    pub terms: Vec<Term>,
    pub ended_at: Option<Position>,
    /// Whether the table went on in another storage, and so was truncated or rewritten.
    pub has_successor: bool,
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
            serials.push(publication.serial);
        }
        serials.sort_unstable();
        serials.dedup();
        let former = catalog.former_storages(after)?;
        let former = former.ok_or_else(|| cannot_go_on("too many tables have been dropped or truncated since"))?;
        let mut storages = Vec::from_iter(former.into_iter().map(|it| (it.table, Some(it.ended_at))));
        storages.extend(catalog.tables()?.into_iter().filter(|it| it.is_publishable()).map(|table| (table, None)));
        let mut followed = Vec::new();
        for (at, (table, ended_at)) in storages.iter().enumerate() {
            let is_meant = |term: &&Term| term.is_for(table) && ended_at.is_none_or(|end| term.from <= end);
            let terms = Vec::from_iter(terms.iter().filter(is_meant).copied());
            if terms.is_empty() {
                continue;
            }
            let successor = storages[at + 1..]
                .iter()
                .rev()
                .find(|(it, _)| ended_at.is_some() && it.oid_serial() == table.oid_serial());
            let grants = &successor.map_or(table, |(it, _)| it).grants;
            grantee
                .map_or(Ok(()), |it| it.check([&Requirement::new(Privilege::Select, "table", &table.name, grants)]))?;
            table.require_restored()?;
            self.holdings.check(table, self.offered.max(after), access)?;
            let (table, ended_at, key_built_at) = (table.clone(), *ended_at, key_built_at(table, access)?);
            followed.push(Arc::new(Followed {
                table,
                terms,
                ended_at,
                has_successor: successor.is_some(),
                key_built_at,
            }));
        }
        Ok(Selection { followed, holdings: Holdings::of(storages.iter().map(|(table, _)| &**table), access), serials })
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
