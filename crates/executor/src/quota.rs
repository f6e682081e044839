//! Bounds the answers that a role can make its site keep under request ids, if it may write only what it has been granted.
//!
//! Each such role has a counter for each day, which expires like an id. Only a large record touches it, so ordinary
//! transactions do not conflict there. A member of `tidemark_writer` has no quota, since it can store any rows anyway.

use tidemark_base::{Access, Fragment, LayoutId, Stop, TableId, encoding};
use tidemark_value::{SqlError, Timestamp, sqlstate};

use crate::Identity;
use crate::program::encode;

/// A record up to this size is not counted.
const FREE_BYTES_MAX: usize = 8 << 10;
const DAILY_BYTES_MAX: usize = 64 << 20;
const DAY_MICROS: i64 = 24 * 3600 * 1_000_000;
const COUNTERS: TableId = TableId { layout: LayoutId::REQUESTS, serial: 1 };

/// Counts a record of so many `bytes`, provided that the run commits. After an error it must not.
pub(crate) fn charge(
    identity: &Identity,
    bytes: usize,
    now: Timestamp,
    access: &mut dyn Access,
) -> Result<Result<(), SqlError>, Stop> {
    if bytes <= FREE_BYTES_MAX {
        return Ok(Ok(()));
    }
    let counters = Fragment { table: COUNTERS, owner: access.placement().owner_of(access.site()) };
    let key = counters.key(&[&identity.serial.to_be_bytes()[..], &(now.0 / DAY_MICROS).to_be_bytes()].concat());
    let before = access.get(&key)?.and_then(|row| encoding::decode::<usize>(&row.value).ok());
    let total = before.unwrap_or(0) + bytes;
    if total > DAILY_BYTES_MAX {
        let message = format!("this role's answers under request ids exceed {} MiB today", DAILY_BYTES_MAX >> 20);
        let hint = format!(
            "Nothing was written. Answers under {} KiB are not counted, so read the rest in a query without an id.",
            FREE_BYTES_MAX >> 10
        );
        return Ok(Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).with_hint(hint)));
    }
    access.put(key, encode(&total)).map(|_| Ok(()))
}
