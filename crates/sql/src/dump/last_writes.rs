//! Puts on top of a lost site's gathered rows what it had saved, but not sent. They come as they were stored.
//!
//! They were checked when they were first written, and what they cascaded to is among them. Their indexes are
//! [mended](crate::mending) afterwards.

use bytes::Bytes;
use tidemark_base::{Access, Format, Fragment};
use tidemark_value::{SqlError, Value};

use super::require_administrator;
use crate::catalog::Catalog;
use crate::error::Result;

/// `tidemark.restore_writes(keys, values)`. NULL deletes. What is no row of a table that still exists is passed over.
pub fn restore(keys: &[Value], values: &[Value], access: &mut dyn Access) -> Result<Value> {
    require_administrator(access)?;
    let tables = Catalog::new(access).tables()?;
    for (key, value) in keys.iter().zip(values) {
        let is_closed = |key: &[u8]| {
            key.len() >= Fragment::BYTES && access.placement().can_be_continued(Fragment::of(key).placed_as())
        };
        let key = match key {
            Value::Bytea(key) if access.format() >= Format::ELEVEN && is_closed(key) => Bytes::copy_from_slice(key),
            _ => return Err(SqlError::invalid_parameter("that is no key of a lost site's unaccepted rows").into()),
        };
        let Some(table) = tables.iter().find(|it| it.id == Fragment::of(&key).table) else { continue };
        if let Value::Bytea(value) = value {
            table.decode(&key, value, access.placement(), &mut vec![Value::Null; table.columns.len()])?;
            access.put(key, Bytes::copy_from_slice(value))?;
        } else if access.get(&key)?.is_some() {
            access.delete(key)?;
        }
    }
    Ok(Value::VOID)
}
