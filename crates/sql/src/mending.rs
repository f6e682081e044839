//! Makes the indexes of incomplete rows agree with those rows again, and finds the rows that break a constraint.
//!
//! A reseed or a fill brings a table's rows first, and its indexes' entries afterwards. If the writer is lost in between, the copy
//! that is kept has entries for values that its rows no longer have, and lacks others. So does a group that is restored without one
//! member's last writes, and restored rows may be older than a constraint. Until such rows are accepted, readers do without their
//! entries, and the command that accepts them first goes through them with `tidemark.mend_indexes`.
//!
//! Releases before format 13 could leave the same harm in the tables that [`may_be_spoilt`], so `tidemark upgrade` goes through those
//! with `tidemark.mend_older_indexes`.
//!
//! That follows the order of the keys. Each row gets the entries that it lacks, and then each entry that fits no row is removed.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Access, Direction, Fragment, OwnerId, Row, Span};
use tidemark_value::Value;

use crate::catalog::{Catalog, ForeignKey, Index, IndexEntry, Table, TableColumn};
use crate::compile::has_domain;
use crate::error::Result;
use crate::indexing::{self, PAGE_ROWS, STEP_BYTES};
use crate::run::{describe_entry, index_entry};

/// How many parts one step looks at, to find one that has keys.
const EMPTY_PARTS_MAX: usize = 256;

/// Which rows to go through.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mended {
    Incomplete,
    /// Those of the tables that [`may_be_spoilt`].
    Older,
}

/// What one step has done.
pub struct Step {
    /// The key at which the next one begins.
    pub next: Bytes,
    /// How many rows or entries it has been through.
    pub keys: i64,
    /// In words, the values of unique indexes that it found in two rows. One of the two is then older than the other.
    pub duplicates: Vec<String>,
    pub table: Arc<Table>,
    /// Those of `table` that it has been through, by their keys. It is for the caller to try the other constraints on them.
    pub rows: Vec<(Bytes, Row)>,
    /// The size of the entries that it has been through.
    pub bytes: usize,
}

/// Takes a step from the key `from` on, unless nothing is left for this site to do. A group's part falls to its first member.
pub fn step(mended: Mended, from: &[u8], access: &mut dyn Access) -> Result<Option<Step>> {
    let tables = Catalog::new(access).tables()?;
    let (placement, site) = (access.placement(), access.site());
    let mut parts = Vec::new();
    for table in &tables {
        let is_suspect = mended == Mended::Older && may_be_spoilt(table, &tables);
        for owner in table.owners(placement) {
            let rows = Fragment { table: table.id, owner };
            // Rows from a backup are loaded under the table's constraints, but not under those of its domains.
            let has_domains = table.columns.iter().any(|it| has_domain(it.of, it.modifier));
            let is_untried = match mended {
                Mended::Incomplete => placement.may_be_torn(rows) || has_domains && placement.withheld(rows).is_some(),
                Mended::Older => is_suspect && placement.withheld(rows).is_none() && !is_away(owner, access),
            };
            if is_untried && placement.writers(owner).first() == Some(&site) {
                let entries = |index: &Index| index.entries_in(Fragment { table: index.id, owner }.span());
                parts.push((rows.span(), table, owner, None));
                parts.extend(in_force(table).map(|index| (entries(index), table, owner, Some(index))));
            }
        }
    }
    parts.retain(|(span, ..)| &span.end[..] > from);
    parts.sort_by_cached_key(|(span, ..)| span.start.clone());
    let mut found = None;
    for (span, table, owner, index) in parts.into_iter().take(EMPTY_PARTS_MAX) {
        let span = Span { start: span.start.max(Bytes::copy_from_slice(from)), ..span };
        let page = access.scan(&span, Direction::Forward, 4 * PAGE_ROWS)?;
        if !found.insert((page, span, table, owner, index)).0.rows.is_empty() {
            break;
        }
    }
    let Some((page, span, table, owner, index)) = found else { return Ok(None) };
    let next = span.end.clone();
    let mut step = Step { next, keys: 0, duplicates: Vec::new(), table: table.clone(), rows: Vec::new(), bytes: 0 };
    let mut row = vec![Value::Null; table.columns.len()];
    for (key, stored) in &page.rows {
        access.spend(4 + row.len() as u32)?;
        if let Some(index) = index {
            step.duplicates.extend(check_entry(table, index, (key, &stored.value), &mut row, access)?);
            step.bytes += key.len();
        } else {
            table.decode(key, &stored.value, access.placement(), &mut row)?;
            step.bytes += add_entries(table, owner, key, &row, access)?;
            step.rows.push((key.clone(), stored.clone()));
        }
        (step.next, step.keys) = (Span::after(key), step.keys + 1);
        if step.bytes >= STEP_BYTES {
            return Ok(Some(step));
        }
    }
    // What is written from now on is sound, and to follow it would never end.
    if !page.is_full {
        step.next = span.end;
    }
    Ok(Some(step))
}

/// Whether the upgrade goes on without a site that writes the rows of `owner`.
pub fn is_away(owner: OwnerId, access: &dyn Access) -> bool {
    access.placement().writers(owner).iter().any(|site| access.sites_away().contains(site))
}

/// Whether what is stored or proved of it goes by an expression, a type of a user's or a generated column. Those could change under it.
fn may_be_spoilt(table: &Table, all: &[Arc<Table>]) -> bool {
    let is_own_type =
        |it: &TableColumn| has_domain(it.of, it.modifier) || it.of.element().unwrap_or(it.of).user().is_some();
    let has_generated_parent = |key: &ForeignKey| {
        all.iter().any(|parent| parent.name == key.parent && has_generated_column(key, table, parent))
    };
    in_force(table).any(Index::has_texts)
        || table.columns.iter().any(|it| it.generation.is_some() || is_own_type(it))
        || table.foreign_keys.iter().any(has_generated_parent)
}

/// A rewrite could compute such a column again, and not try the key.
pub fn has_generated_column(key: &ForeignKey, child: &Table, parent: &Table) -> bool {
    let has_any = |table: &Table, columns: &[usize]| columns.iter().any(|&at| table.columns[at].generation.is_some());
    has_any(child, &key.columns) || has_any(parent, &key.parent_columns)
}

/// A validation has ended with the loss, since it needs every site.
fn in_force(table: &Table) -> impl Iterator<Item = &Index> {
    table.indexes.iter().filter(|index| index.is_in_force())
}

/// Returns the size of the row's entries.
fn add_entries(table: &Table, owner: OwnerId, key: &Bytes, row: &[Value], access: &mut dyn Access) -> Result<usize> {
    let mut bytes = 0;
    for index in in_force(table) {
        let Some(entry) = index_entry(table, index, owner, row, access)? else { continue };
        bytes += entry.key.len() + key.len();
        if !entry.fits() {
            indexing::give_up(index, owner, access)?;
        } else if access.get(&entry.key)?.is_none() {
            access.put(entry.key, IndexEntry::value(key))?;
        }
    }
    Ok(bytes)
}

/// Removes the entry unless it is its row's. Those before it have been checked, so one with the same values is a duplicate.
fn check_entry(
    table: &Table,
    index: &Index,
    (key, value): (&Bytes, &Bytes),
    row: &mut [Value],
    access: &mut dyn Access,
) -> Result<Option<String>> {
    let (row_key, owner) = (table.indexed_row(key, value), Fragment::of(key).owner);
    let stored = access.get(&row_key)?;
    stored.iter().try_for_each(|stored| table.decode(&row_key, &stored.value, access.placement(), row))?;
    let entry = stored.map(|_| index_entry(table, index, owner, row, access)).transpose()?.flatten();
    let Some(entry) = entry.filter(|entry| entry.key == key) else {
        access.delete(key.clone())?;
        return Ok(None);
    };
    let Some(length) = entry.unique_bytes else { return Ok(None) };
    let earlier = Span { start: key.slice(..length), end: key.clone() };
    if earlier.is_empty() || access.scan(&earlier, Direction::Forward, 1)?.rows.is_empty() {
        return Ok(None);
    }
    Ok(Some(format!(
        "{}: {} is in two rows, against {}",
        table.name,
        describe_entry(table, index, row, access)?,
        index.name
    )))
}
