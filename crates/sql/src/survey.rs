//! Completes the [crossings](ForeignKey::crossings) of a foreign key that is from before format 11.
//!
//! Its rows may have been taken on trust, and only the children's site can see whose parents they refer to. So each site
//! *surveys* its own children, and tells every site what it has found in a note. Once all have, [`crate::cleanup`] puts that in the
//! catalog. A finding stays true, since a new reference can only follow a crossing that the key has.
//!
//! If a site does not hold some of those parents, it tells their ids instead. Each site that may have one then surveys its own parents.

mod ids;

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Direction, Fragment, OwnerId, Placement, SiteId, TableId, encoding};
use tidemark_value::{Context, Timestamp, Value};

use self::ids::Ids;
use crate::Engine;
use crate::catalog::{self, Catalog, ForeignKey, Table};
use crate::error::Result;
use crate::indexing::PAGE_ROWS;
use crate::plan::Reference;

/// The look at one owner's children under one foreign key. It names a note, and so is a disk format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Survey {
    #[n(0)]
    children: Fragment,
    #[n(1)]
    parent: TableId,
    /// Each of the child's columns, with the parent's.
    #[n(2)]
    columns: Vec<(usize, usize)>,
    /// If set, it looks at this owner's parents instead, for those that the children's site has not found.
    #[n(3)]
    parents_of: Option<OwnerId>,
}

/// What a survey has found. It is a note's value, and so is a disk format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Finding {
    /// Those that have a parent of the children.
    #[n(0)]
    owners: BTreeSet<OwnerId>,
    /// Those that may have one of the `missing`.
    #[n(1)]
    unseen: BTreeSet<OwnerId>,
    #[n(2)]
    missing: Ids,
}

impl Survey {
    /// None if the key lacks no crossing that the children of `owner` could need.
    pub(crate) fn of(reference: &Reference, owner: OwnerId, placement: &Placement) -> Option<Self> {
        let Reference { key, child, parent, .. } = reference;
        let is_needed = key.may_lack_crossings()
            && !key.keeps_to_owner(child, parent)
            && parent.owners(placement).into_iter().any(|other| !key.admits(other, owner));
        is_needed.then(|| Self {
            children: Fragment { table: child.id, owner },
            parent: parent.id,
            columns: key.columns.iter().copied().zip(key.parent_columns.iter().copied()).collect(),
            parents_of: None,
        })
    }

    /// Those of which this site has yet to tell.
    pub fn due(access: &mut dyn Access) -> Result<Vec<Self>> {
        let mut due = Vec::new();
        for reference in unsure_keys(access)? {
            for survey in Self::all_of(&reference, access.placement()) {
                let Some(found) = survey.finding(access)? else {
                    due.push(survey);
                    continue;
                };
                for owner in survey.unadmitted(&reference, access.placement()) {
                    let sequel = survey.among_parents_of(owner);
                    // A lost port's parents may be yet to come from a backup.
                    let is_whole = access.placement().withheld(sequel.rows()).is_none();
                    if found.unseen.contains(&owner) && is_whole && sequel.finding(access)?.is_none() {
                        due.push(sequel);
                    }
                }
            }
        }
        due.retain(|survey| survey.site(access.placement()) == access.site());
        Ok(due)
    }

    /// It reads all its rows. None if the key has changed.
    pub fn make(&self, access: &mut dyn Access) -> Result<Option<Finding>> {
        let first = Self { parents_of: None, ..self.clone() };
        let is_meant = |it: &Reference, placement: &_| Self::all_of(it, placement).contains(&first);
        let Some(reference) = unsure_keys(access)?.into_iter().find(|it| is_meant(it, access.placement())) else {
            return Ok(None);
        };
        let (engine, mut found) = (Engine::new(), Finding::default());
        if let Some(owner) = self.parents_of {
            let Some(Finding { missing, .. }) = first.finding(access)? else { return Ok(None) };
            self.read(&reference.parent, access, |row, _| {
                found.owners.extend(missing.may_have(&reference.parent_values(row)).then_some(owner));
                Ok(())
            })?;
        } else {
            self.read(&reference.child, access, |row, access| {
                self.find_parent(&reference, &reference.child_values(row)?, &mut found, &engine, access)
            })?;
        }
        Ok(Some(found))
    }

    /// Tells every site what [`Self::make`] has found.
    pub fn tell(&self, found: &Finding, access: &mut dyn Access) -> Result {
        Ok(access.put(self.note_key(access.placement()), encoding::encode(found).into()).map(drop)?)
    }

    /// Whether the children may refer to a row of `owner`. None until that has been told.
    pub(crate) fn refers_to(&self, owner: OwnerId, access: &mut dyn Access) -> Result<Option<bool>> {
        let found = match self.finding(access)? {
            Some(found) if found.unseen.contains(&owner) => self.among_parents_of(owner).finding(access)?,
            found => found,
        };
        Ok(found.map(|found| found.owners.contains(&owner)))
    }

    /// What its site has told, if that has arrived.
    fn finding(&self, access: &mut dyn Access) -> Result<Option<Finding>> {
        let note = access.get(&self.note_key(access.placement()))?;
        Ok(note.map(|note| encoding::decode(&note.value)).transpose().map_err(|_| catalog::unreadable())?)
    }

    fn read(
        &self,
        table: &Table,
        access: &mut dyn Access,
        mut see: impl FnMut(&[Value], &mut dyn Access) -> Result,
    ) -> Result {
        let (mut span, mut row) = (self.rows().span(), vec![Value::Null; table.columns.len()]);
        loop {
            let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
            for (key, stored) in &page.rows {
                table.decode(key, &stored.value, access.placement(), &mut row)?;
                see(&row, access)?;
            }
            if !page.advance(&mut span, Direction::Forward) {
                return Ok(());
            }
        }
    }

    /// A parent that is not here may be with any owner whose rows are not.
    fn find_parent(
        &self,
        reference: &Reference,
        values: &[Value],
        found: &mut Finding,
        engine: &Engine,
        access: &mut dyn Access,
    ) -> Result {
        if values.iter().any(Value::is_null) {
            return Ok(());
        }
        if let Some(name) = reference.named_owner(values) {
            found.owners.extend(access.placement().owner_named(name));
            return Ok(());
        }
        let (mut held, elsewhere): (Vec<_>, Vec<_>) =
            access.placement().owners().partition(|&owner| reference.holds_parents(owner, access));
        held.sort_by_key(|&owner| owner != self.children.owner);
        for owner in held {
            let parameters = [values, &[Value::text(access.placement().owner_name(owner))]].concat();
            let context = &mut Context::new(Timestamp(0), 0);
            if !engine.execute(&reference.find_parent, &reference.types, &parameters, context, access)?.rows.is_empty()
            {
                found.owners.insert(owner);
                return Ok(());
            }
        }
        found.unseen.extend(elsewhere);
        found.missing.insert(values);
        Ok(())
    }

    fn among_parents_of(&self, owner: OwnerId) -> Self {
        Self { parents_of: Some(owner), ..self.clone() }
    }

    /// The parents' owners for which the key has no crossing to these children.
    fn unadmitted(&self, reference: &Reference, placement: &Placement) -> Vec<OwnerId> {
        let owners = reference.parent.owners(placement).into_iter();
        owners.filter(|&owner| !reference.key.admits(owner, self.children.owner)).collect()
    }

    fn all_of(reference: &Reference, placement: &Placement) -> Vec<Self> {
        reference.child.owners(placement).into_iter().filter_map(|it| Self::of(reference, it, placement)).collect()
    }

    fn rows(&self) -> Fragment {
        self.parents_of.map_or(self.children, |owner| Fragment { table: self.parent, owner })
    }

    fn site(&self, placement: &Placement) -> SiteId {
        placement.writers(self.rows().owner)[0]
    }

    fn note_key(&self, placement: &Placement) -> Bytes {
        let rest = [&b"survey "[..], &encoding::encode(self)].concat();
        Fragment::note_key(self.site(placement), &rest)
    }
}

/// The keys of whose children every site has told, each with the crossings that were found.
pub fn completed_keys(access: &mut dyn Access) -> Result<Vec<Reference>> {
    let mut completed = Vec::new();
    'keys: for mut reference in unsure_keys(access)? {
        let mut crossings = Vec::new();
        for survey in Survey::all_of(&reference, access.placement()) {
            for owner in survey.unadmitted(&reference, access.placement()) {
                let Some(refers) = survey.refers_to(owner, access)? else { continue 'keys };
                crossings.extend(refers.then_some((owner, survey.children.owner)));
            }
        }
        reference.key.complete_crossings(crossings);
        completed.push(reference);
    }
    Ok(completed)
}

/// If not, no survey is due and no key is completed.
pub fn has_unsure_keys(access: &mut dyn Access) -> Result<bool> {
    Ok(!unsure_keys(access)?.is_empty())
}

fn unsure_keys(access: &mut dyn Access) -> Result<Vec<Reference>> {
    let (catalog, mut unsure) = (&mut Catalog::new(access), Vec::new());
    for table in catalog.tables()? {
        for ForeignKey { name, .. } in table.foreign_keys.iter().filter(|key| key.may_lack_crossings()) {
            unsure.extend(catalog.reference(&table.name, name)?);
        }
    }
    Ok(unsure)
}
