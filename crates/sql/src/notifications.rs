//! `NOTIFY`, as rows of a private table whose change feed the listeners follow. journal/notifications.md has the reasons.
//!
//! A transaction gathers its notifications in its scratch, where savepoints and `EXCEPTION` take them back like writes. The run that
//! commits [writes](publish) them. So they are as atomic and as durable as its rows, and the feed has them in the serial order at
//! every node. Nobody reads the rows themselves, and the site's leader soon [deletes](sweep) them.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Changes, Fragment, Operation, Position, TableId, encoding};

use crate::error::{Checked, Result, fail, sqlstate};
use crate::{NAME_BYTES_MAX, catalog, claims};

/// In the scratch, before a channel, a zero and a payload. The value is its number. Alone, it has how many there are.
const PENDING: &[u8] = b"notify ";
/// PostgreSQL's limit.
const PAYLOAD_BYTES_MAX: usize = 7999;
/// A row ends with the notification that brings it to this size.
const ROW_BYTES: usize = 32 << 10;
const CHANGES_AT_ONCE: usize = 256;
pub const SWEPT_ROWS_MAX: usize = 2048;

/// A row's value is a list of these. This is a disk format.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Notification {
    #[n(0)]
    pub process_id: u32,
    #[n(1)]
    pub channel: String,
    #[n(2)]
    pub payload: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// That of a row in the feed, from 1 on.
    pub number: u64,
    /// Among the notifications of that row.
    pub index: usize,
}

pub struct Numbered {
    pub place: Place,
    pub position: Position,
    pub notification: Notification,
}

/// A stretch of the site's notifications.
pub struct Heard {
    pub notifications: Vec<Arc<Numbered>>,
    /// It lacks none up to this number.
    pub end: u64,
    pub has_more: bool,
}

impl Place {
    /// The first of the row after the one with this number.
    pub fn after(number: u64) -> Self {
        Self { number: number + 1, index: 0 }
    }
}

/// As in PostgreSQL, a transaction sends equal notifications only once.
pub(crate) fn add(channel: &str, payload: &str, access: &mut dyn Access) -> Checked<()> {
    let complaint = match () {
        () if channel.is_empty() => Some("channel name cannot be empty"),
        () if channel.len() > NAME_BYTES_MAX => Some("channel name too long"),
        () => (payload.len() > PAYLOAD_BYTES_MAX).then_some("payload string too long"),
    };
    if let Some(message) = complaint {
        return Err(fail(sqlstate::INVALID_PARAMETER_VALUE, message));
    }
    let (scratch, key) = (access.scratch(), [PENDING, channel.as_bytes(), &[0], payload.as_bytes()].concat());
    if scratch.get(&key).is_none() {
        let number = Bytes::from((scratch.get(PENDING).map_or(0, |it| number_in(it)) + 1).to_be_bytes().to_vec());
        scratch.set(key.into(), Some(number.clone()));
        scratch.set(Bytes::from_static(PENDING), Some(number));
    }
    Ok(())
}

/// Whether the transaction has any, so that only the leader can commit it.
#[inline]
pub fn are_pending(access: &mut dyn Access) -> bool {
    access.has_scratch() && access.scratch().get(PENDING).is_some()
}

/// `transaction` tells its rows from others', so that no two transactions conflict over them.
pub fn publish(transaction: u64, process_id: u32, access: &mut dyn Access) -> Result {
    let entries = access.scratch().with_prefix(PENDING).skip(1);
    let mut pending = Vec::from_iter(entries.map(|(key, number)| (number_in(number), key.slice(PENDING.len()..))));
    pending.sort_unstable();
    let (mut row, mut bytes) = (Vec::new(), 0);
    for (at, (number, text)) in pending.iter().enumerate() {
        let text = String::from_utf8_lossy(text);
        let (channel, payload) = text.split_once('\0').unwrap_or_default();
        row.push(Notification { process_id, channel: channel.to_owned(), payload: payload.to_owned() });
        bytes += text.len() + size_of::<u64>();
        if bytes >= ROW_BYTES || at + 1 == pending.len() {
            // The feed has one transaction's new rows in the order of their keys.
            let key = fragment(access).key(&[transaction.to_be_bytes(), number.to_be_bytes()].concat());
            access.put(key, encoding::encode(&std::mem::take(&mut row)).into())?;
            bytes = 0;
        }
    }
    Ok(())
}

/// The number after which the next notifications will come. None if that cannot be told just now.
pub fn last_number(access: &mut dyn Access) -> Result<Option<u64>> {
    Ok(access.last_change(fragment(access))?.map(|(number, _)| number))
}

/// The first few after this number. None if any of them is no longer kept.
pub fn hear(after: u64, access: &mut dyn Access) -> Result<Option<Heard>> {
    // That is far quicker than the search for a number.
    if last_number(access)?.is_some_and(|last| last <= after) {
        return Ok(Some(Heard { notifications: Vec::new(), end: after, has_more: false }));
    }
    let Changes::Found(page) = access.changes(fragment(access), after, CHANGES_AT_ONCE)? else { return Ok(None) };
    let mut notifications = Vec::new();
    for change in page.rows.iter().filter(|change| change.operation != Operation::Delete) {
        let row: Vec<Notification> = encoding::decode(&change.value).map_err(|_| catalog::unreadable())?;
        notifications.extend(row.into_iter().enumerate().map(|(index, notification)| {
            Arc::new(Numbered { place: Place { number: change.seq, index }, position: change.position, notification })
        }));
    }
    let end = page.rows.last().map_or(after, |change| change.seq);
    Ok(Some(Heard { notifications, end, has_more: page.is_full }))
}

/// The keys of some rows that have yet to be swept.
pub fn unswept(access: &mut dyn Access) -> Result<Vec<Bytes>> {
    let rows = claims::rows_in(fragment(access).span(), SWEPT_ROWS_MAX, access)?;
    Ok(rows.into_iter().map(|(key, _)| key).collect())
}

/// It names its `keys`, since a scan would conflict with every new notification.
pub fn sweep(keys: &[Bytes], access: &mut dyn Access) -> Result {
    for key in keys {
        if key.starts_with(&fragment(access).prefix()) && access.get(key)?.is_some() {
            access.delete(key.clone())?;
        }
    }
    Ok(())
}

fn number_in(bytes: &[u8]) -> u64 {
    bytes.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

fn fragment(access: &dyn Access) -> Fragment {
    Fragment { table: TableId::NOTIFICATIONS, owner: access.placement().owner_of(access.site()) }
}
