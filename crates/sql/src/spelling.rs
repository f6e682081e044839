//! Equal values share a stored key, as `48 hours` and `2 days` do. So only a row says how it spells its key, and the feed is told.
//! A [later key](Table::later_key) is not in the stored key at all, so its spelling is the whole of it, after the serial of its index.

use bytes::Bytes;
use tidemark_base::Access;
use tidemark_value::{Modifier, Type, Value, key, row};

use crate::catalog::{Actions, Catalog, Table, note_write_to_renewed, own_name};
use crate::error::{Checked, Result, unsupported};

/// Whether the feed needs spellings, because the key is a later one, or a column of it has no length or scale that settles them.
#[inline]
pub fn is_kept(table: &Table) -> bool {
    let is_settled = |at: usize| {
        let column = &table.columns[at];
        matches!(
            (column.of.element().unwrap_or(column.of), column.modifier),
            (Type::Bpchar, Modifier::Length(_)) | (_, Modifier::Numeric { .. })
        )
    };
    table.later_key().is_some() || !columns(table).all(is_settled)
}

/// Puts or deletes a row of `table`. It returns what [`Access::put`] does, or zero.
#[inline]
pub fn write_row(
    table: &Table,
    key: Bytes,
    value: Option<Bytes>,
    brought: Option<u64>,
    access: &mut dyn Access,
) -> Result<u64> {
    if table.is_new() && table.first_serial.is_some() {
        note_write_to_renewed(table, &key, value.is_some(), access)?;
    }
    let mut spellings = None;
    if is_kept(table) {
        let old = access.get(&key)?.map(|row| row.value);
        spellings = Some((key.clone(), of(table, old.as_ref())?, of(table, value.as_ref())?));
    }
    let version = match value {
        Some(value) if let Some(version) = brought => access.put_moved(key, value, version)?,
        Some(value) if table.takes_given_ids() => access.put_given(key, value)?,
        Some(value) => access.put(key, value)?,
        None => access.delete(key).map(|()| 0)?,
    };
    if let Some((key, old, new)) = spellings {
        access.spell_key(key, old, new);
    }
    Ok(version)
}

/// For a row that is about to get this `value`. A feed has no old rows, so a slot could not say how the key was spelt before.
#[inline(never)]
pub fn require_same_if_published(table: &Table, key: &[u8], value: &Bytes, access: &mut dyn Access) -> Result {
    let Some(old) = access.get(key)?.filter(|_| !table.is_new()) else { return Ok(()) };
    if of(table, Some(&old.value))? != of(table, Some(value))?
        && Catalog::new(access).publishes(table, Actions::UPDATE)?
    {
        let what = format!("giving a key of the published table \"{}\" another spelling", own_name(&table.name));
        return Err(unsupported(what, "Delete the row, and insert it again in a later transaction.").into());
    }
    Ok(())
}

/// Fills in the columns of `row` that a `spelling` has. False if it is that of another key than the table has now.
pub fn decode(table: &Table, spelling: &[u8], row: &mut [Value]) -> Checked<bool> {
    let Some(spelling) = spelling.strip_prefix(&heading(table)[..]).filter(|it| !it.is_empty()) else {
        return Ok(false);
    };
    let mut reader = row::Reader::new(spelling);
    columns(table)
        .try_for_each(|at| table.columns[at].of.revive(reader.read()?).map(|value| row[at] = value))
        .map(|()| true)
}

/// The spelling of the row that has this stored `value`.
pub fn of(table: &Table, value: Option<&Bytes>) -> Checked<Option<Bytes>> {
    let Some(value) = value else { return Ok(None) };
    let (mut row, mut spelling, key) = (vec![Value::Null; table.columns.len()], heading(table), table.key_columns());
    table.decode_value(value, table.stored.iter().map(|at| key.contains(at)), &mut row)?;
    columns(table).for_each(|at| row::encode(&row[at], &mut spelling));
    Ok(Some(spelling.into()))
}

fn heading(table: &Table) -> Vec<u8> {
    table.later_key().map_or(vec![], |index| index.id.serial.to_be_bytes().into())
}

fn columns(table: &Table) -> impl Iterator<Item = usize> {
    let is_later = table.has_row_ids();
    let key = if is_later { table.key_columns() } else { &table.key[1..] };
    key.iter().copied().filter(move |&at| at != table.key[0] && (is_later || !key::round_trips(table.columns[at].of)))
}
