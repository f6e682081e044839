//! What a restore brings back, but cannot promise to answer as it should. It comes from earlier releases, or from incomplete rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Context;
use tidemark_value::Type;

use super::a4fe59d;
use super::manifest::{Manifest, Table};

/// A line for each object, with the reason.
pub fn find(manifest: &Manifest, backup: &Path) -> anyhow::Result<Vec<String>> {
    let mut doubts = a4fe59d::doubts(manifest)?;
    // A cluster that was restored from such a backup passes these on to its own.
    for table in &manifest.tables {
        let Ok(parts) = manifest.parts_of(table) else { continue };
        doubts.extend(chars_beyond_ascii(table, &parts.column_types, backup)?);
    }
    Ok(doubts)
}

/// A line for each table in which an incomplete owner has an id that another has too. It takes eight bytes for each of a table's rows.
/// A restore asks the cluster instead, and names all the rows.
pub fn shared_ids(manifest: &Manifest, backup: &Path) -> anyhow::Result<Vec<String>> {
    let has_incomplete_rows = !manifest.incomplete.is_disjoint(&manifest.owners);
    let may_share = |table: &&Table| manifest.parts_of(table).is_ok_and(|parts| parts.has_owner_outside_key);
    let (hasher, mut found) = (RandomState::new(), Vec::new());
    for table in manifest.tables.iter().filter(|_| has_incomplete_rows).filter(may_share) {
        let (column, mut hashes) = (&table.columns[table.key[1]], Vec::new());
        each_key(backup, table, &[column], |_, id| hashes.push(hasher.hash_one(id)))?;
        hashes.sort_unstable();
        let repeated = BTreeSet::from_iter(hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
        let mut owners_of = BTreeMap::<String, Vec<String>>::new();
        each_key(backup, table, &[column], |owner, id| {
            if repeated.contains(&hasher.hash_one(id)) {
                owners_of.entry(id[0].to_owned()).or_default().push(owner.to_owned());
            }
        })?;
        owners_of.retain(|_, owners| owners.len() > 1 && owners.iter().any(|it| manifest.incomplete.contains(it)));
        if let Some((id, owners)) = owners_of.first_key_value() {
            let (count, owners) = (owners_of.len(), owners.join(" and "));
            found.push(format!("table {}: {count} in all, such as {column} {id} of {owners}", table.name));
        }
    }
    Ok(found)
}

/// They are loaded, so that no row is lost, but are compared as their text in octal.
fn chars_beyond_ascii(table: &Table, types: &[Type], backup: &Path) -> anyhow::Result<Vec<String>> {
    let mut is_open = Vec::from_iter(types.iter().map(|of| of.element().unwrap_or(*of) == Type::Char));
    let (mut lines, mut found) = (BufReader::new(File::open(backup.join(&table.file))?).split(b'\n').zip(1..), vec![]);
    while is_open.contains(&true)
        && let Some((line, number)) = lines.next()
    {
        for ((field, column), is_open) in line?.split(|&byte| byte == b'\t').zip(&table.columns).zip(&mut is_open) {
            if *is_open && field.windows(2).any(|pair| matches!(pair, [b'\\', b'2' | b'3'])) {
                *is_open = false;
                found.push(format!(
                    "column {column} of {}: a \"char\" beyond ASCII, as in line {number} of {}, sorts before the small letters",
                    table.name, table.file
                ));
            }
        }
    }
    Ok(found)
}

/// Visits the owner and these columns of each row that has no NULL in them.
pub(super) fn each_key(
    folder: &Path,
    table: &Table,
    columns: &[&String],
    mut visit: impl FnMut(&str, &[&str]),
) -> anyhow::Result<()> {
    let place = |name: &&String| table.columns.iter().position(|it| it == *name).context("a column is missing");
    let places = columns.iter().map(place).collect::<anyhow::Result<Vec<_>>>()?;
    for line in BufReader::new(File::open(folder.join(&table.file))?).lines() {
        let line = line?;
        let fields = Vec::from_iter(line.split('\t'));
        let key = places
            .iter()
            .map(|&at| fields.get(at).copied().filter(|field| *field != "\\N"))
            .collect::<Option<Vec<_>>>();
        if let Some((owner, key)) = fields.get(table.key[0]).zip(key) {
            visit(owner, &key);
        }
    }
    Ok(())
}
