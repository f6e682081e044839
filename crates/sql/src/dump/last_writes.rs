//! Puts on top of a lost site's gathered rows what it had saved, but not sent. They come as they were stored.
//!
//! They were checked when they were first written, and what they cascaded to is among them. Their indexes are
//! [mended](crate::mending) afterwards.

use bytes::Bytes;
use tidemark_base::{Access, Format, Fragment, Position};
use tidemark_value::{SqlError, Value};

use super::require_administrator;
use crate::catalog::Catalog;
use crate::error::{Result, sqlstate};

/// `tidemark.restore_writes(keys, values, positions)`. NULL deletes.
///
/// Each position is that of its value. A row that has been written or deleted since then, or since it was gathered, stays as it is.
/// Returns how many rows a survivor has made to differ from the backup.
pub fn restore(keys: &[Value], values: &[Value], positions: &[Value], access: &mut dyn Access) -> Result<Value> {
    require_administrator(access)?;
    let tables = Catalog::new(access).tables()?;
    let mut kept = 0;
    for (index, (key, value)) in keys.iter().zip(values).enumerate() {
        let position = positions.get(index).and_then(bytes_of).and_then(|it| it.try_into().ok());
        let position =
            Position::from_bytes(position.ok_or_else(|| SqlError::invalid_parameter("each key needs a position"))?);
        let is_closed = |key: &[u8]| {
            key.len() >= Fragment::BYTES && access.placement().can_be_continued(Fragment::of(key).placed_as())
        };
        let key = match key {
            Value::Bytea(key) if access.format() >= Format::ELEVEN && is_closed(key) => Bytes::copy_from_slice(key),
            _ => return Err(SqlError::invalid_parameter("that is no key of a lost site's unaccepted rows").into()),
        };
        let Some(table) = tables.iter().find(|it| it.id == Fragment::of(&key).table) else {
            return Err(
                SqlError::new(sqlstate::UNDEFINED_TABLE, "that row's table has been dropped or rewritten").into()
            );
        };
        let (written, placement) = (access.last_written(&key)?, access.placement());
        // The lost site's clock may have been ahead, so a mend need not be after its write.
        let is_mend = |it: Position| {
            placement.sites().any(|site| placement.is_committer(site, it))
                && (it > position || access.follows_gathering(Fragment::of(&key).owner, it))
        };
        if written.is_some_and(is_mend) {
            kept += i64::from(access.get(&key)?.map(|row| row.value).as_deref() != bytes_of(value));
        } else if written >= Some(position) {
            continue;
        } else if let Some(value) = bytes_of(value) {
            table.decode(&key, value, access.placement(), &mut vec![Value::Null; table.columns.len()])?;
            crate::spelling::write_row(table, key, Some(Bytes::copy_from_slice(value)), None, access)?;
        } else if access.get(&key)?.is_some() {
            crate::spelling::write_row(table, key, None, None, access)?;
        }
    }
    Ok(Value::Int(kept))
}

fn bytes_of(value: &Value) -> Option<&[u8]> {
    if let Value::Bytea(bytes) = value { Some(bytes) } else { None }
}
