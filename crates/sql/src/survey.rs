//! Completes the [crossings](ForeignKey::crossings) of a foreign key that is from before format 11.
//!
//! Its rows may have been taken on trust, and only the children's site can see whose parents they refer to. So each site
//! *surveys* its own children, and tells every site what it has found in a note. Once all have, [`crate::cleanup`] puts that in the
//! catalog. A finding stays true, since a new reference can only follow a crossing that the key has.

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Direction, Format, Fragment, OwnerId, Placement, TableId, encoding};
use tidemark_value::{Context, Timestamp, Value};

use crate::Engine;
use crate::catalog::{self, Catalog, ForeignKey};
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
        })
    }

    /// Those of which this site has yet to tell.
    pub fn due(access: &mut dyn Access) -> Result<Vec<Self>> {
        let mut due = Vec::new();
        for reference in unsure_keys(access)? {
            for survey in Self::all_of(&reference, access.placement()) {
                if survey.is_made_at(access) && survey.finding(access)?.is_none() {
                    due.push(survey);
                }
            }
        }
        Ok(due)
    }

    /// The owners whose rows the children may refer to. It reads them all. None if the key has changed.
    pub fn make(&self, access: &mut dyn Access) -> Result<Option<Vec<OwnerId>>> {
        let is_meant = |it: &Reference, placement: &_| Self::all_of(it, placement).contains(self);
        let Some(reference) = unsure_keys(access)?.into_iter().find(|it| is_meant(it, access.placement())) else {
            return Ok(None);
        };
        let (engine, mut span, mut found) = (Engine::new(), self.children.span(), BTreeSet::new());
        let mut row = vec![Value::Null; reference.child.columns.len()];
        loop {
            let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
            for (key, stored) in &page.rows {
                reference.child.decode(key, &stored.value, access.placement(), &mut row)?;
                let values = reference.child_values(&row)?;
                if !values.iter().any(Value::is_null) {
                    found.extend(self.owners_of_parent(&reference, &values, &engine, access)?);
                }
            }
            if !page.advance(&mut span, Direction::Forward) {
                return Ok(Some(found.into_iter().collect()));
            }
        }
    }

    /// Tells every site what [`Self::make`] has found.
    pub fn tell(&self, found: &[OwnerId], access: &mut dyn Access) -> Result {
        Ok(access.put(self.note_key(access.placement()), encoding::encode(&found).into()).map(drop)?)
    }

    /// What its site has told, if that has arrived.
    pub(crate) fn finding(&self, access: &mut dyn Access) -> Result<Option<Vec<OwnerId>>> {
        let note = access.get(&self.note_key(access.placement()))?;
        Ok(note.map(|note| encoding::decode(&note.value)).transpose().map_err(|_| catalog::unreadable())?)
    }

    /// A parent that is not here may be with any owner whose rows are not.
    fn owners_of_parent(
        &self,
        reference: &Reference,
        values: &[Value],
        engine: &Engine,
        access: &mut dyn Access,
    ) -> Result<Vec<OwnerId>> {
        if let Some(name) = reference.named_owner(values) {
            return Ok(access.placement().owner_named(name).into_iter().collect());
        }
        let (mut held, elsewhere): (Vec<_>, Vec<_>) =
            access.placement().owners().partition(|&owner| reference.holds_parents(owner, access));
        held.sort_by_key(|&owner| owner != self.children.owner);
        for owner in held {
            let parameters = [values, &[Value::text(access.placement().owner_name(owner))]].concat();
            let context = &mut Context::new(Timestamp(0), 0);
            if !engine.execute(&reference.find_parent, &reference.types, &parameters, context, access)?.rows.is_empty()
            {
                return Ok(vec![owner]);
            }
        }
        Ok(elsewhere)
    }

    fn all_of(reference: &Reference, placement: &Placement) -> Vec<Self> {
        reference.child.owners(placement).into_iter().filter_map(|it| Self::of(reference, it, placement)).collect()
    }

    fn is_made_at(&self, access: &dyn Access) -> bool {
        access.placement().writers(self.children.owner)[0] == access.site()
    }

    fn note_key(&self, placement: &Placement) -> Bytes {
        let rest = [&b"survey "[..], &encoding::encode(self)].concat();
        Fragment::note_key(placement.writers(self.children.owner)[0], &rest)
    }
}

/// The keys of whose children every site has told, each with the crossings that were found.
pub fn completed_keys(access: &mut dyn Access) -> Result<Vec<Reference>> {
    let mut completed = Vec::new();
    if access.format() < Format::ELEVEN {
        return Ok(completed);
    }
    'keys: for mut reference in unsure_keys(access)? {
        let mut crossings = Vec::new();
        for survey in Survey::all_of(&reference, access.placement()) {
            let Some(found) = survey.finding(access)? else { continue 'keys };
            crossings.extend(found.into_iter().map(|parent| (parent, survey.children.owner)));
        }
        reference.key.complete_crossings(crossings, access.format());
        completed.push(reference);
    }
    Ok(completed)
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
