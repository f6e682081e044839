//! Finds, from the rows of a backup, between which owners each foreign key has references.
//!
//! a4fe59d's backup does not say, and a later one lists too few for a key that d253b174 imported. The target's copies need not show
//! them all. A parent could then be deleted unseen.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use anyhow::Context;
use tidemark_sql::ConstraintParts;

use super::doubts::each_key;
use super::manifest::{Manifest, Table};

pub fn add_to(manifest: &mut Manifest, folder: &Path) -> anyhow::Result<()> {
    for key in manifest.schema.iter_mut().filter(|it| it.kind == "foreign key") {
        let Some(parts) = ConstraintParts::of(&key.statement) else { continue };
        let named = |name: &String| manifest.tables.iter().find(|table| table.qualified_name() == *name);
        if let Some((child, parent)) = named(&parts.table).zip(parts.parent.as_ref().and_then(named)) {
            let found = find(folder, child, parent, &parts.references);
            key.crossings.extend(found.with_context(|| format!("cannot follow foreign key {}", key.name))?);
            key.crossings.sort_unstable();
            key.crossings.dedup();
        }
    }
    Ok(())
}

/// Each pair is the parent's owner and the child's.
fn find(
    folder: &Path,
    child: &Table,
    parent: &Table,
    references: &[(String, String)],
) -> anyhow::Result<Vec<(String, String)>> {
    let (columns, parent_columns): (Vec<_>, Vec<_>) = references.iter().map(|(own, parents)| (own, parents)).unzip();
    let parents_owner = parent_columns.iter().position(|column| **column == parent.columns[parent.key[0]]);
    let have_one_home = child.home.is_some() && child.home == parent.home;
    if have_one_home || parents_owner.is_some_and(|at| *columns[at] == child.columns[child.key[0]]) {
        return Ok(Vec::new());
    }
    // Only where the key does not name the owner must the parents be looked up.
    let (hasher, mut owners) = (RandomState::new(), BTreeMap::<String, BTreeSet<u64>>::new());
    if parents_owner.is_none() && parent.home.is_none() {
        each_key(folder, parent, &parent_columns, |owner, key| {
            owners.entry(owner.to_owned()).or_default().extend([hasher.hash_one(key)])
        })?;
    }
    let mut pairs = BTreeSet::new();
    each_key(folder, child, &columns, |own, key| {
        let looked_up =
            owners.iter().filter(|(_, keys)| keys.contains(&hasher.hash_one(key))).map(|(owner, _)| owner.as_str());
        let all = parent.home.as_deref().into_iter().chain(parents_owner.map(|at| key[at])).chain(looked_up);
        pairs.extend(all.filter(|owner| *owner != own).map(|owner| (owner.to_owned(), own.to_owned())));
    })?;
    Ok(pairs.into_iter().collect())
}
