//! Tells the feed which rows have taken others' values of a unique index that is newer than the transaction's start.
//!
//! An older index shows that by the entries which the transaction has deleted. A new one has none, so the rows are compared.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Access, Fragment, OwnerId, Stop};
use tidemark_value::Value;

use super::rewrite::sum_of_keys;
use crate::catalog::{Catalog, Index, Renewal, Table};
use crate::error::{Error, Result};
use crate::run::index_entry;

/// In the transaction's scratch, before the first serial of a table to which it has added a unique index.
const NEWLY_UNIQUE: &[u8] = b"newly unique";

/// For an `index` that is about to be added to `table`.
pub fn note_new_index(table: &Table, index: &Index, catalog: &mut Catalog) -> Result {
    if !index.is_unique() || !catalog.may_have_sent(table) {
        return Ok(());
    }
    catalog.access.scratch().set(scratch_key(table), Some(Bytes::new()));
    // A rewrite has looked only at the indexes that there were. Later updates note their own values.
    let Some((former, renewal)) = catalog.renewed_from(table)? else { return Ok(()) };
    if !renewal.changes_values || renewal.changes_keys || renewal.moves_unique_values {
        return Ok(());
    }
    let mut columns = Vec::from_iter((0..table.columns.len()).filter(|&at| index.uses(at)));
    if columns.iter().any(|&at| at >= former.columns.len()) {
        return Ok(());
    }
    columns.extend(table.key_columns());
    let is_written = |owner| !catalog.access.keys_written(Fragment { table: former.id, owner }).is_empty();
    if former.owners(catalog.access.placement()).into_iter().any(is_written)
        || sum_of_keys(&former, &columns, catalog)? != sum_of_keys(table, &columns, catalog)?
    {
        catalog.note_renewal(table, table, Renewal { moves_unique_values: true, ..Renewal::default() })?;
    }
    Ok(())
}

/// For a transaction that has run all its statements.
pub fn note_handovers(access: &mut dyn Access) -> Result<(), Stop> {
    if !access.has_scratch() || access.scratch().with_prefix(NEWLY_UNIQUE).next().is_none() {
        return Ok(());
    }
    let mut note_all =
        || -> Result { Catalog::new(access).tables()?.iter().try_for_each(|table| note_handovers_in(table, access)) };
    // The statements have read the same catalog and rows.
    Error::apart(note_all()).map(drop)
}

/// The same for one table, whose storage is to get no more writes.
pub fn note_handovers_in(table: &Table, access: &mut dyn Access) -> Result {
    if table.is_new() || access.scratch().get(&scratch_key(table)).is_none() {
        return Ok(());
    }
    for owner in table.owners(access.placement()) {
        let keys = access.keys_written(Fragment { table: table.id, owner });
        for index in table.indexes.iter().filter(|index| index.is_unique()) {
            compare_rows(table, index, owner, &keys, access)?;
        }
    }
    Ok(())
}

fn compare_rows(table: &Table, index: &Index, owner: OwnerId, keys: &[Bytes], access: &mut dyn Access) -> Result {
    let (mut row, mut takers, mut given_up) = (vec![Value::Null; table.columns.len()], BTreeMap::new(), Vec::new());
    for key in keys {
        let Some((before, after)) = access.versions_of_updated(key)? else { continue };
        let mut unique_value = |stored: &Bytes| -> Result<Option<Bytes>> {
            access.spend(4 + row.len() as u32)?;
            table.decode(key, stored, access.placement(), &mut row)?;
            // The index's texts may fail on a row as it was.
            let entry = Error::apart(index_entry(table, index, owner, &row, access))?.ok().flatten();
            Ok(entry.and_then(|it| Some(it.key.slice(..it.unique_bytes?))))
        };
        let (before, after) = (unique_value(&before)?, unique_value(&after)?);
        if before != after {
            given_up.extend(before.map(|value| (value, key)));
            takers.extend(after.map(|value| (value, key)));
        }
    }
    for (value, giver) in given_up {
        takers.get(&value).into_iter().for_each(|&taker| access.note_handover(giver.clone(), taker.clone()));
    }
    Ok(())
}

fn scratch_key(table: &Table) -> Bytes {
    [NEWLY_UNIQUE, &table.oid_serial().to_be_bytes()].concat().into()
}
