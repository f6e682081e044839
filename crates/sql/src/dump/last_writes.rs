//! Puts on top of a lost site's gathered rows what it had saved, but not sent. They come as they were stored.
//!
//! They were checked when they were first written, and what they cascaded to is among them. Their indexes are
//! [mended](crate::mending) afterwards, and their constraints tried against what an administrator has written meanwhile.

use bytes::Bytes;
use tidemark_base::{Access, Direction, Fragment, Placement, Position, SiteId, Span, encoding};
use tidemark_value::{SqlError, Value};

use super::require_administrator;
use crate::catalog::Catalog;
use crate::error::{Result, sqlstate};

const PAGE_ROWS: usize = 1024;

/// `tidemark.restore_writes(keys, values, positions, ...)`. NULL deletes. A row may be larger than one value of SQL, so three more
/// arguments have the `rest` of the last.
///
/// Each position is that of its value. A row that has been written or deleted since then, or since it was gathered, stays as it is.
/// Returns a byte for each row, which is 1 if a survivor has made it differ from the backup.
pub fn restore(
    keys: &[Value],
    (values, rest): (&[Value], &[Value]),
    positions: &[Value],
    access: &mut dyn Access,
) -> Result<Value> {
    require_administrator(access)?;
    let tables = Catalog::new(access).tables()?;
    let mut kept = vec![0; keys.len()];
    for (index, (key, value)) in keys.iter().zip(values).enumerate() {
        let rest = rest.iter().filter(|_| index + 1 == keys.len()).filter_map(bytes_of);
        let value = bytes_of(value).map(|start| Bytes::from(Vec::from_iter([start].into_iter().chain(rest)).concat()));
        let position = positions.get(index).and_then(bytes_of).and_then(|it| it.try_into().ok());
        let position =
            Position::from_bytes(position.ok_or_else(|| SqlError::invalid_parameter("each key needs a position"))?);
        let is_closed = |key: &[u8]| {
            key.len() >= Fragment::BYTES && access.placement().can_be_continued(Fragment::of(key).placed_as())
        };
        let key = match key {
            Value::Bytea(key) if is_closed(key) => Bytes::copy_from_slice(key),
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
            outliving(placement, position).any(|site| placement.is_committer(site, it))
                && (it > position || access.follows_gathering(Fragment::of(&key).owner, it))
        };
        if written.is_some_and(is_mend) {
            kept[index] = u8::from(access.get(&key)?.map(|row| row.value) != value);
        } else if written >= Some(position) {
            continue;
        } else if let Some(value) = value {
            table.decode(&key, &value, access.placement(), &mut vec![Value::Null; table.columns.len()])?;
            crate::spelling::write_row(table, key, Some(value), None, access)?;
        } else if access.get(&key)?.is_some() {
            crate::spelling::write_row(table, key, None, None, access)?;
        }
    }
    Ok(Value::Bytea(kept[..].into()))
}

/// `tidemark.gathered_keys(after)`: the next few keys of the rows that [`restore`] could write here, each with its row's position.
/// They are encoded as one list, which is empty only at the end.
pub fn keys_after(after: &Value, access: &mut dyn Access) -> Result<Value> {
    require_administrator(access)?;
    let tables = Catalog::new(access).tables()?;
    let from = Bytes::from([bytes_of(after).unwrap_or_default(), &[0]].concat());
    let (placement, mut spans, mut keys) = (access.placement(), Vec::new(), Vec::new());
    for table in &tables {
        for owner in table.owners(placement) {
            let rows = Fragment { table: table.id, owner };
            if placement.can_be_continued(rows.placed_as()) && placement.writers(owner).first() == Some(&access.site())
            {
                spans.push(Span { start: rows.span().start.max(from.clone()), ..rows.span() });
            }
        }
    }
    spans.sort_by(|one, other| one.start.cmp(&other.start));
    for mut span in spans.into_iter().filter(|it| !it.is_empty()) {
        while keys.is_empty() {
            let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
            keys.extend(page.rows.iter().map(|(key, row)| (key.to_vec(), row.position)));
            if !page.advance(&mut span, Direction::Forward) {
                break;
            }
        }
    }
    Ok(Value::Bytea(encoding::encode(&keys)[..].into()))
}

/// The sites that were still there when the writer of `position` had been lost.
fn outliving(placement: &Placement, position: Position) -> impl Iterator<Item = SiteId> {
    let later = placement.gatherings().position(|it| it.sites.iter().any(|&it| placement.is_committer(it, position)));
    placement.sites().chain(placement.gatherings().take(later.unwrap_or(0)).flat_map(|it| it.sites.iter().copied()))
}

fn bytes_of(value: &Value) -> Option<&[u8]> {
    if let Value::Bytea(bytes) = value { Some(bytes) } else { None }
}
