//! Used request ids, on their way to and from a backup.
//!
//! The executor keeps an id under its role's serial, which is another in each cluster. So here a role goes by its name, and the
//! founder by the empty one. A record is a header and then the answers, and both are passed on as they are.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Access, Direction, Fragment, OwnerId, Span};
use tidemark_value::{SqlError, Value};

use super::require_administrator;
use crate::catalog::unreadable;
use crate::error::{Result, fail, sqlstate};
use crate::role::Role;

const PAGE_ROWS: usize = 2048;
const PAGE_BYTES: usize = 1 << 20;
/// A longer record goes without its answers, so that it fits in a statement. Its repeat gets `55T05`.
const RECORD_BYTES_MAX: usize = 8 << 20;

/// Where the site `owner` keeps an id. An id has no zero byte, so with one at its end no key is a prefix of another.
pub fn request_key(owner: OwnerId, role_serial: u32, id: &str) -> Bytes {
    Fragment::requests(owner).key(&[&role_serial.to_be_bytes(), id.as_bytes(), &[0]].concat())
}

/// The rows of `tidemark.request_ids(owner, after)`: the next few ids whose places come after that one. It is empty only at the end.
pub fn page(owner: Option<OwnerId>, after: &[u8], access: &mut dyn Access) -> Result<Vec<[Value; 4]>> {
    require_administrator(access)?;
    let (placement, site) = (access.placement(), access.site());
    let is_held = |&it: &Fragment| placement.holding(site, it).is_some() || placement.keeps_when_idle(site, it);
    let Some(fragment) = owner.map(Fragment::requests).filter(is_held) else { return Ok(Vec::new()) };
    let roles = Role::all(access)?.into_iter().map(|role| (role.serial, role.name));
    let roles = BTreeMap::from_iter(roles.chain([(0, String::new())]));
    let mut span = Span { start: fragment.key(&[after, &[0]].concat()), ..fragment.span() };
    let (mut rows, mut bytes) = (Vec::new(), 0);
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for (key, row) in &page.rows {
            let place = &key[Fragment::BYTES..];
            let Some((serial, [id @ .., 0])) = place.split_first_chunk() else { return Err(unreadable().into()) };
            // Nobody can repeat the request of a role that has been dropped.
            let Some(role) = roles.get(&u32::from_be_bytes(*serial)) else { continue };
            let record = if row.value.len() > RECORD_BYTES_MAX { header_of(&row.value)? } else { &row.value };
            let id = Value::text(String::from_utf8_lossy(id));
            rows.push([Value::Bytea(place.into()), Value::text(role), id, Value::Bytea(record.into())]);
            bytes += key.len() + record.len();
            if rows.len() == PAGE_ROWS || bytes >= PAGE_BYTES {
                return Ok(rows);
            }
        }
        if !page.advance(&mut span, Direction::Forward) {
            return Ok(rows);
        }
    }
}

/// `tidemark.restore_request_ids(role, ids, records)`. An id that this site has used already stays as it is.
pub fn restore(role: &str, ids: &[Value], records: &[Value], access: &mut dyn Access) -> Result<Value> {
    require_administrator(access)?;
    // A change of roles is acknowledged before every site has it, so this is a refusal that may pass.
    let unknown = || fail(sqlstate::COPY_TOO_STALE, format!("this site has not heard of role \"{role:.63}\""));
    let serial = if role.is_empty() { 0 } else { Role::find(role, access)?.ok_or_else(unknown)?.serial };
    let owner = access.placement().owner_of(access.site());
    for pair in ids.iter().zip(records) {
        let (Value::Text(id), Value::Bytea(record)) = pair else {
            return Err(SqlError::invalid_parameter("a request id and its record cannot be NULL").into());
        };
        let key = request_key(owner, serial, id);
        if access.get(&key)?.is_none() {
            access.put(key, Bytes::copy_from_slice(record))?;
        }
    }
    Ok(Value::VOID)
}

fn header_of(record: &[u8]) -> Result<&[u8]> {
    let mut decoder = minicbor::Decoder::new(record);
    decoder.skip().map_err(|_| unreadable())?;
    Ok(&record[..decoder.position()])
}
