//! Used request ids, on their way to and from a backup.
//!
//! The executor keeps an id under its role's serial, which is another in each cluster. So here a role goes by its name, and the
//! founder by the empty one. A record is a header and then the answers, which are passed on as they are but for the [`Provenance`].

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Access, Direction, Doubt, Fragment, LayoutId, OwnerId, Position, Provenance, SiteId, Span};
use tidemark_value::{SqlError, Value};

use super::require_administrator;
use crate::catalog::unreadable;
use crate::error::{Result, fail, sqlstate};
use crate::role::Role;

const PAGE_ROWS: usize = 2048;
const PAGE_BYTES: usize = 1 << 20;
/// A call gives pages until it has this much, so that a long line is not idle between calls.
const CALL_BYTES: usize = 4 << 20;
/// A longer record goes without its answers, so that it fits in a statement. Its repeat gets `55T05`.
const RECORD_BYTES_MAX: usize = 8 << 20;

/// Comes before the 16 bytes of an id that is a UUID. No text has this byte.
const PACKED: u8 = 0xff;
const HYPHENS: [usize; 4] = [8, 13, 18, 23];

/// Where the site `owner` may have an id. A new one is kept under the first. A UUID is packed, but earlier releases kept it as text.
///
/// An id has no zero byte, so with one at the end of its text no key is a prefix of another.
pub fn request_keys(owner: OwnerId, role_serial: u32, id: &str) -> impl Iterator<Item = Bytes> {
    let key = move |start: &[u8], end: &[u8]| {
        Bytes::from([&Fragment::requests(owner).prefix()[..], &role_serial.to_be_bytes(), start, end].concat())
    };
    let packed = uuid_of(id).map(|uuid| key(&[PACKED], &uuid.to_be_bytes()));
    packed.into_iter().chain(std::iter::once_with(move || key(id.as_bytes(), &[0])))
}

/// The role's serial and the id that one of [`request_keys`] stands for.
pub fn request_of_key(key: &[u8]) -> Option<(u32, String)> {
    let (serial, rest) = key.get(Fragment::BYTES..)?.split_first_chunk()?;
    let id = match rest {
        [PACKED, uuid @ ..] => {
            let mut text = format!("{:032x}", u128::from_be_bytes(uuid.try_into().ok()?));
            HYPHENS.into_iter().for_each(|place| text.insert(place, '-'));
            text
        }
        [text @ .., 0] => String::from_utf8_lossy(text).into_owned(),
        _ => return None,
    };
    Some((u32::from_be_bytes(*serial), id))
}

/// Only the usual spelling counts, since two ids are the same only if their texts are.
fn uuid_of(id: &str) -> Option<u128> {
    let add = |uuid: u128, (place, byte): (usize, &u8)| match (byte, HYPHENS.contains(&place)) {
        (b'-', true) => Some(uuid),
        (b'0'..=b'9', false) => Some(uuid << 4 | u128::from(byte - b'0')),
        (b'a'..=b'f', false) => Some(uuid << 4 | u128::from(byte - b'a' + 10)),
        _ => None,
    };
    <&[u8; 36]>::try_from(id.as_bytes()).ok()?.iter().enumerate().try_fold(0, add)
}

/// The rows of `tidemark.request_ids(owner, after)` or of `tidemark.traced_request_ids(owner, after)`. There are none only at the end.
pub struct Pages {
    is_traced: bool,
    owner: Option<OwnerId>,
    after: Vec<u8>,
    bytes: usize,
}

impl Pages {
    pub fn new(is_traced: bool, owner: Option<OwnerId>, after: &[u8]) -> Self {
        Self { is_traced, owner, after: after.to_vec(), bytes: 0 }
    }

    pub fn next(&mut self, access: &mut dyn Access) -> Result<Option<Vec<[Value; 4]>>> {
        if self.bytes >= CALL_BYTES {
            return Ok(None);
        }
        let rows = if self.is_traced { traced_page } else { page }(self.owner, &self.after, access)?;
        let Some([Value::Bytea(last), ..]) = rows.last() else { return Ok(None) };
        let length =
            |value: &Value| if let Value::Bytea(it) = value { it.len() } else { value.as_str().map_or(0, str::len) };
        (self.after, self.bytes) = (last.to_vec(), self.bytes + rows.iter().flatten().map(length).sum::<usize>());
        Ok(Some(rows))
    }
}

/// The next few ids whose places come `after` that one.
fn page(owner: Option<OwnerId>, after: &[u8], access: &mut dyn Access) -> Result<Vec<[Value; 4]>> {
    require_administrator(access)?;
    let (placement, site) = (access.placement(), access.site());
    let is_held = |&it: &Fragment| placement.holding(site, it).is_some() || placement.keeps_when_idle(site, it);
    let Some(fragment) = owner.map(Fragment::requests).filter(is_held) else { return Ok(Vec::new()) };
    let roles = role_names(access)?;
    let mut span = Span { start: fragment.key(&[after, &[0]].concat()), ..fragment.span() };
    let (mut rows, mut bytes) = (former_memberships(fragment.owner, after, &roles, access)?, 0);
    loop {
        let page = access.scan(&span, Direction::Forward, PAGE_ROWS)?;
        for (key, row) in &page.rows {
            let record = if row.value.len() > RECORD_BYTES_MAX { header_of(&row.value)? } else { &row.value };
            let record = for_backup(record, row.position, SiteId(fragment.owner.0), access);
            let Some(row) = shown(&key[Fragment::BYTES..], key, &record, &roles)? else { continue };
            rows.push(row);
            bytes += key.len() + record.len();
            if rows.len() >= PAGE_ROWS || bytes >= PAGE_BYTES {
                return Ok(rows);
            }
        }
        if !page.advance(&mut span, Direction::Forward) {
            return Ok(rows);
        }
    }
}

/// The `record` of an id of `home`, with all that a restore or an heir needs to tell whether its rows have come too.
fn for_backup(record: &[u8], position: Position, home: SiteId, access: &dyn Access) -> Vec<u8> {
    let placement = access.placement();
    // An id is restored after its rows, so a copy that has got as far has those. With a seed, every copy began with them.
    if Provenance::was_dropped(record) && position.tick > Position::MIN.tick && !placement.is_retired(home) {
        let writable = placement.holdings(home).filter(|(.., holding)| holding.is_writable());
        let homes = placement.homes_written_by(home).map(|it| (LayoutId::HOME, placement.owner_of(it)));
        let parts = writable.map(|(layout, owner, _)| (layout, owner)).chain(homes).collect();
        return Provenance::set(record, Some(Provenance { site: home, parts, position: Some(position), doubt: None }));
    }
    Provenance::replace(record, |it| {
        let doubt = it.doubt.or_else(|| it.parts.iter().any(|&it| is_left_out(it, access)).then_some(Doubt::AtHeir));
        Some(Provenance { position: it.position.or(Some(position)), doubt, ..it })
    })
}

/// Whether a backup without some sites may lack these rows, although it has this site's ids.
fn is_left_out(part: (LayoutId, OwnerId), access: &dyn Access) -> bool {
    let (placement, away, rows) = (access.placement(), access.sites_away(), Fragment::any_of(part));
    let is_here = || access.holds(rows) || placement.keeps_when_idle(access.site(), rows);
    let has_no_writer = || placement.is_sealed(rows) || placement.writers(part.1).iter().all(|it| away.contains(it));
    !away.is_empty() && part.0 >= LayoutId::PRIVATE && has_no_writer() && !is_here()
}

/// The same for the ids of a site that is retired or away, as far as the rows that this
/// site writes show them. Their records are empty.
fn traced_page(owner: Option<OwnerId>, after: &[u8], access: &mut dyn Access) -> Result<Vec<[Value; 4]>> {
    require_administrator(access)?;
    let Some(ids) = owner.map(Fragment::requests) else { return Ok(Vec::new()) };
    let roles = role_names(access)?;
    let (first, mut rows, mut after) =
        (former_memberships(ids.owner, after, &roles, access)?, Vec::new(), ids.key(after));
    while rows.is_empty()
        && let traced @ [.., last] = &access.traceable_requests(&after)?[..]
    {
        for it in traced {
            rows.extend(shown(&it.place, &it.key, &[], &roles)?);
        }
        after = ids.key(&last.place);
    }
    Ok(if rows.is_empty() { rows } else { first.into_iter().chain(rows).collect() })
}

/// What the first page of the ids of `home` begins with: see [`tidemark_base::Placement::former_members_id`].
fn former_memberships(
    home: OwnerId,
    after: &[u8],
    roles: &BTreeMap<u32, String>,
    access: &dyn Access,
) -> Result<Vec<[Value; 4]>> {
    let (placement, site) = (access.placement(), SiteId(home.0));
    let has_left = |&it: &OwnerId| placement.authors(it).contains(&site) && !placement.writers(it).contains(&site);
    let groups = placement.owners().filter(|&it| after.is_empty() && placement.is_group(it)).filter(has_left);
    groups.filter_map(|it| shown(&[0], &placement.former_members_id(home, it), &[], roles).transpose()).collect()
}

fn role_names(access: &mut dyn Access) -> Result<BTreeMap<u32, String>> {
    Ok(Role::all(access)?.into_iter().map(|role| (role.serial, role.name)).chain([(0, String::new())]).collect())
}

/// `None` if the role has been dropped, so that nobody can repeat the request.
fn shown(place: &[u8], key: &[u8], record: &[u8], roles: &BTreeMap<u32, String>) -> Result<Option<[Value; 4]>> {
    let (serial, id) = request_of_key(key).ok_or_else(unreadable)?;
    let place = Value::Bytea(place.into());
    Ok(roles.get(&serial).map(|role| [place, Value::text(role), Value::text(id), Value::Bytea(record.into())]))
}

/// `tidemark.restore_request_ids(role, ids, records)`. An id that this site has used already stays as it is, unless the same record
/// comes again with its provenance settled, or its record is empty.
pub fn restore(role: &str, ids: &[Value], records: &[Value], access: &mut dyn Access) -> Result<Value> {
    require_administrator(access)?;
    // A change of roles is acknowledged before every site has it, so this is a refusal that may pass.
    let unknown = || fail(sqlstate::COPY_TOO_STALE, format!("this site has not heard of role \"{role:.63}\""));
    let serial = if role.is_empty() { 0 } else { Role::find(role, access)?.ok_or_else(unknown)?.serial };
    let owner = access.placement().owner_of(access.site());
    // Only an heir judges an id. To any other site the provenance is that of another cluster, whose numbers mean something else.
    let inherited =
        Vec::from_iter(access.placement().homes_written_by(access.site()).filter(|&it| it != access.site()));
    let is_unsettled =
        |record: &[u8]| Provenance::of(record).is_some_and(|it| inherited.contains(&it.site) && it.is_unsettled());
    for pair in ids.iter().zip(records) {
        let (Value::Text(id), Value::Bytea(record)) = pair else {
            return Err(SqlError::invalid_parameter("a request id and its record cannot be NULL").into());
        };
        let amend = |it: Provenance| if inherited.contains(&it.site) { Some(it) } else { it.in_other_cluster() };
        let (mut keys, mut used) = (Vec::from_iter(request_keys(owner, serial, id)), None);
        for key in &keys {
            used = used.or(access.get(key)?);
        }
        let (record, bare) = (Provenance::replace(record, amend), |it: &[u8]| Provenance::replace(it, |_| None));
        let gives_way = |old: &[u8]| old.is_empty() || is_unsettled(old) && bare(old) == bare(&record);
        if used.is_none_or(|it| it.value != record && gives_way(&it.value)) {
            access.put(keys.swap_remove(0), record.into())?;
        }
    }
    Ok(Value::VOID)
}

fn header_of(record: &[u8]) -> Result<&[u8]> {
    let mut decoder = minicbor::Decoder::new(record);
    decoder.skip().map_err(|_| unreadable())?;
    Ok(&record[..decoder.position()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_usual_uuid_is_packed_and_every_key_gives_its_id_back() {
        let uuid = "00112233-4455-6677-8899-aabbccddee00";
        let others = [uuid.to_uppercase(), uuid.replace('-', "0"), uuid.replacen('0', "+", 1), format!("{uuid}0")];
        for id in others.iter().map(String::as_str).chain([uuid, "ÿ"]) {
            let keys = Vec::from_iter(request_keys(OwnerId(1), 7, id));
            assert_eq!(keys.len(), if id == uuid { 2 } else { 1 });
            assert_eq!(keys[keys.len() - 1][Fragment::BYTES..], [&[0, 0, 0, 7], id.as_bytes(), &[0]].concat());
            keys.iter().for_each(|key| assert_eq!(request_of_key(key), Some((7, id.to_owned()))));
        }
    }
}
