//! Notices when a transaction changes a row that its own `FOR UPDATE` query has yet to hand out.
//!
//! PostgreSQL locks each row as it is fetched, and skips one that the transaction has changed since the query began. Here that
//! gets `0A000`: under a `LIMIT` another row would have to take its place, and a cursor's rows have all been computed.
//!
//! - While a query is still running, as under a `FOR` loop or when it calls a function, its snapshot has the keys that were written.
//! - A cursor or a portal leaves the keys of its unfetched rows in the transaction's scratch. A later call that writes one says so in
//!   its answer, and the session refuses the fetch. That is part of the answer's digest, so it holds in the run that commits.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::{Access, Fragment, OwnerId, TableId};
use tidemark_value::Value;

use super::Machine;
use crate::error::{Result, unsupported};
use crate::plan::{Action, Data, Locks, Select};

/// In the scratch, before a row's key and a call's number. The value is the number of the last row of that call's answer which
/// comes from this one. Alone, it says that there may be such entries.
const WATCHED_ROW: &[u8] = b"watched row";
/// The same for any row of a table.
const WATCHED_TABLE: &[u8] = b"watched table";
/// Before a call's number, until the writing call ends. The value is the highest of those numbers that it has come upon.
const CHANGED: &[u8] = b"watched change";

/// By the number of an earlier call, the last row of its answer that the latest call has changed. Rows count from 1.
#[inline]
pub fn take_changed_rows(access: &mut dyn Access) -> Option<BTreeMap<u64, u64>> {
    if has_watched_rows(access) { take_entries(access) } else { None }
}

#[cold]
fn take_entries(access: &mut dyn Access) -> Option<BTreeMap<u64, u64>> {
    let mut changed = BTreeMap::new();
    for (key, call, row) in entries(CHANGED, access) {
        access.scratch().replace(key, None);
        changed.insert(call, row);
    }
    Some(changed).filter(|it| !it.is_empty())
}

/// Must precede each write.
#[inline]
pub fn note_write(key: &[u8], access: &mut dyn Access) {
    if has_watched_rows(access) {
        note_change(key, Fragment::of(key).table, access);
    }
}

/// For a table that loses its storage, as by TRUNCATE.
pub fn note_all_rows_gone(table: TableId, access: &mut dyn Access) {
    if has_watched_rows(access) {
        note_change(&table_prefix(table), table, access);
    }
}

impl Machine<'_> {
    /// `row` is about to be the one with this `number` in the result of `select`. Those that `OFFSET` passes count as the first.
    #[inline(never)]
    pub fn lock_row(&mut self, select: &Select, locks: &Locks, row: &[Value], number: u64) -> Result {
        if locks.reads_ahead {
            self.snapshots.end_reading();
        }
        let is_whole_call = matches!(&self.plan.action, Action::Data(Data::Select(it)) if std::ptr::eq(it, select));
        let is_watched = is_whole_call && self.rows_left == Some(0);
        if !is_watched && !self.snapshots.hides_any_write() {
            return Ok(());
        }
        let mut is_changed = locks.unkeyed.iter().any(|&table| self.snapshots.hides_write_in(&table_prefix(table)));
        let mut values = row[locks.first_output..].iter();
        for table in &locks.keyed {
            let (mut stored, mut key) = (vec![Value::Null; table.columns.len()], Vec::new());
            table.key.iter().zip(&mut values).for_each(|(&column, value)| stored[column] = value.clone());
            table.encode_key(&stored, self.access.placement(), &mut key)?;
            self.spend(16 + stored.len())?;
            is_changed |= self.snapshots.hides_write_of(&key);
            if is_watched {
                self.watch(WATCHED_ROW, &key, number);
            }
        }
        if is_changed {
            let what = "FOR UPDATE on a row that may have been changed since its query began";
            return Err(unsupported(what, "Change only the rows that the query has already given.").into());
        }
        Ok(())
    }

    /// For the tables whose keys the `count` rows of a call's answer do not carry. Any write to one counts as a change of the last row.
    pub fn watch_tables(&mut self, locks: &Locks, count: u64) {
        for &table in locks.unkeyed.iter().chain(&locks.nested) {
            self.watch(WATCHED_TABLE, &table_prefix(table), count);
        }
    }

    fn watch(&mut self, kind: &[u8], key: &[u8], row: u64) {
        if !has_watched_rows(self.access) {
            self.access.scratch().set(Bytes::from_static(WATCHED_ROW), Some(Bytes::new()));
        }
        let entry = [kind, key, &self.call_number.to_be_bytes()].concat();
        self.access.scratch().set(entry.into(), Some(row.to_be_bytes().to_vec().into()));
    }
}

/// For the rows of `table` whose keys begin with `prefix`.
fn note_change(prefix: &[u8], table: TableId, access: &mut dyn Access) {
    for prefix in [[WATCHED_ROW, prefix].concat(), [WATCHED_TABLE, &table_prefix(table)].concat()] {
        for (entry, call, row) in entries(&prefix, access) {
            let (scratch, changed) = (access.scratch(), Bytes::from([CHANGED, &call.to_be_bytes()].concat()));
            scratch.set(entry, None);
            let last = scratch.get(&changed).and_then(|it| last_number(it)).map_or(row, |other| other.max(row));
            scratch.replace(changed, Some(last.to_be_bytes().to_vec().into()));
        }
    }
}

#[inline]
fn has_watched_rows(access: &mut dyn Access) -> bool {
    access.has_scratch() && access.scratch().get(WATCHED_ROW).is_some()
}

/// Those that begin with `prefix`: the key, the call's number, and the row's.
fn entries(prefix: &[u8], access: &mut dyn Access) -> Vec<(Bytes, u64, u64)> {
    let all = access.scratch().with_prefix(prefix);
    all.filter_map(|(key, row)| Some((key.clone(), last_number(key)?, last_number(row)?))).collect()
}

fn last_number(bytes: &[u8]) -> Option<u64> {
    bytes.last_chunk().copied().map(u64::from_be_bytes)
}

/// What the keys of all its owners begin with.
fn table_prefix(table: TableId) -> Vec<u8> {
    let prefix = Fragment { table, owner: OwnerId(0) }.prefix();
    prefix[..prefix.len() - size_of::<OwnerId>()].to_vec()
}
