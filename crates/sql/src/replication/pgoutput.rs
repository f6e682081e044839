//! Writes the messages of the plugin `pgoutput`, in version 1 of its protocol, each in a CopyData message of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BufMut;
use tidemark_base::{Change, Fragment, Operation, Placement, Position};
use tidemark_value::{CastContext, Form, Timestamp, Type, Value, wire};

use super::selection::Followed;
use super::source::Pass;
use super::{Lsn, cannot_go_on};
use crate::catalog::{Actions, Sending, Table, TableColumn, split_name};
use crate::error::Checked;
use crate::feed_cursor::padded_keys;
use crate::spelling;
use crate::system::table_oid;

/// PostgreSQL keeps the lower ids for itself.
const FIRST_TRANSACTION_ID: u32 = 3;

pub(super) struct Transaction {
    position: Position,
    first: Lsn,
    /// How many numbers it has used. Each change has two, for its messages.
    used: u64,
    pub commit: Lsn,
    /// False if the consumer has it already, and it is only counted.
    is_wanted: bool,
    /// One of which nothing is published never begins.
    has_begun: bool,
}

#[derive(Default)]
pub(super) struct Writer {
    /// As PostgreSQL counts time.
    pub now: i64,
    /// By a table's OID: the messages that last described it, and the definition that they are known to fit.
    described: BTreeMap<u32, (Vec<u8>, Option<Arc<Table>>)>,
    row: Vec<Value>,
}

impl Transaction {
    pub fn new(position: Position, first: Lsn, commit: Lsn, is_wanted: bool) -> Self {
        Self { position, first, used: 0, commit, is_wanted, has_begun: false }
    }

    /// The number that comes so many after the last one that it has used.
    fn next(&self, skipped: u64) -> Lsn {
        let place = self.used + skipped;
        if place.is_multiple_of(2) { self.first.after(place / 2) } else { self.first.after(place / 2).beside() }
    }

    fn time(&self) -> i64 {
        Timestamp::from_unix_micros(self.position.tick.0.cast_signed()).0
    }
}

impl Writer {
    /// Returns whether the change has a part that is put off. It must then come again, in the second `pass`.
    pub fn change(
        &mut self,
        transaction: &mut Transaction,
        followed: &Followed,
        (change, pass): (&Change, Pass),
        placement: &Placement,
        out: &mut Vec<u8>,
    ) -> Checked<bool> {
        let actions = followed.actions_at(change.position).filter(|_| transaction.is_wanted).unwrap_or(Actions::NONE);
        let (at_once, put_off) = kinds_of(change, followed, actions);
        let (kinds, numbers) = match (pass, put_off.is_empty()) {
            (Pass::First, is_whole) => (at_once, 1 + u64::from(is_whole)),
            (Pass::Second, is_whole) => (put_off, u64::from(!is_whole)),
        };
        let table = followed.table_at(change.position);
        let mut kinds = kinds.iter().filter(|&&kind| actions.has(kind)).peekable();
        if let Some(&&first) = kinds.peek() {
            if first == Actions::DELETE && table.has_generated_key() {
                return Err(cannot_go_on(format_args!(
                    "a row of table {} was deleted, and its key is generated",
                    table.name
                )));
            }
            decode(followed, table, change, placement, &mut self.row)?;
            let is_whole = change.operation != Operation::Delete;
            wire::require_printable(columns(table).filter(|_| is_whole).map(|(at, _)| &self.row[at]))?;
            self.begin(transaction, out);
            self.describe(table, out);
        }
        for (place, &kind) in (0..).zip(kinds) {
            let is_delete = kind == Actions::DELETE;
            data(out, transaction.next(place), self.now, |out| {
                out.put_u8(match kind {
                    Actions::INSERT => b'I',
                    Actions::UPDATE => b'U',
                    _ => b'D',
                });
                out.put_u32(table_oid(table));
                out.put_u8(if is_delete { b'K' } else { b'N' });
                out.put_u16(columns(table).count() as u16);
                for (at, _) in columns(table) {
                    match &self.row[at] {
                        value if value.is_null() || is_delete && !table.key_columns().contains(&at) => out.put_u8(b'n'),
                        value => with_length(out, b't', 0, |out| wire::write_text(value, out)),
                    }
                }
            });
        }
        self.row.clear();
        transaction.used += numbers;
        Ok(pass == Pass::First && !put_off.is_empty())
    }

    /// For the `storages` that the transaction has put others in the place of.
    pub fn renew(
        &mut self,
        transaction: &mut Transaction,
        storages: &[Arc<Followed>],
        out: &mut Vec<u8>,
    ) -> Checked<()> {
        if let Some(lost) = storages.iter().find(|it| it.ending.is_none() && transaction.is_wanted) {
            let name = &lost.table.name;
            return Err(cannot_go_on(format_args!("table {name} was rewritten, and its publication cannot say how")));
        }
        let truncated = storages.iter().filter(|it| it.is_truncated());
        let truncated = Vec::from_iter(truncated.map(|it| it.table_at(transaction.position)));
        if transaction.is_wanted && !truncated.is_empty() {
            self.begin(transaction, out);
            truncated.iter().for_each(|table| self.describe(table, out));
            data(out, transaction.next(0), self.now, |out| {
                out.put_u8(b'T');
                out.put_u32(truncated.len() as u32);
                out.put_u8(0);
                truncated.iter().for_each(|table| out.put_u32(table_oid(table)));
            });
        }
        transaction.used += 2;
        Ok(())
    }

    pub fn commit(&self, transaction: Transaction, end: Lsn, out: &mut Vec<u8>) {
        debug_assert_eq!(transaction.next(0), transaction.commit, "a transaction has as many changes as were counted");
        if transaction.has_begun {
            data(out, end, self.now, |out| {
                out.put_slice(b"C\0");
                out.put_u64(transaction.commit.0);
                out.put_u64(end.0);
                out.put_i64(transaction.time());
            });
        }
    }

    fn begin(&self, transaction: &mut Transaction, out: &mut Vec<u8>) {
        if !std::mem::replace(&mut transaction.has_begun, true) {
            data(out, transaction.next(0), self.now, |out| {
                out.put_u8(b'B');
                out.put_u64(transaction.commit.0);
                out.put_i64(transaction.time());
                // An odd modulus keeps the ids of any two transactions apart, but for a rare chance.
                out.put_u32(FIRST_TRANSACTION_ID + (transaction.commit.0 % 4_294_967_291) as u32);
            });
        }
    }

    /// Tells the consumer of the table and of its columns' types, unless it knows them as they are.
    fn describe(&mut self, table: &Arc<Table>, out: &mut Vec<u8>) {
        let (known, definition) = self.described.entry(table_oid(table)).or_default();
        if definition.as_ref().is_some_and(|it| Arc::ptr_eq(it, table)) {
            return;
        }
        *definition = Some(table.clone());
        let mut messages = Vec::new();
        description(table, 0, &mut messages);
        if *known != messages {
            description(table, self.now, out);
            *known = messages;
        }
    }
}

/// What stands for `change`, as far as each is among the `actions` that are published. The second part waits until the transaction's other
/// changes of its kind have freed their unique values.
fn kinds_of(change: &Change, followed: &Followed, actions: Actions) -> (&'static [Actions], &'static [Actions]) {
    use Operation::{Delete, Exchange, Insert, Replace, Respell, Retake, Take, Update};
    let beginning = followed.beginning.filter(|(at, _)| *at == change.position).and_then(|(_, sending)| sending);
    let ending = followed.ending.filter(|_| followed.ended_at == Some(change.position));
    let can_update = actions.has(Actions::UPDATE) && actions.has(Actions::INSERT);
    let can_exchange =
        || can_update && actions.has(Actions::DELETE) && !followed.table_at(change.position).has_generated_key();
    match (change.operation, beginning) {
        (Delete, None | Some(Sending::Reload)) => (&[Actions::DELETE], &[]),
        _ if ending == Some(Sending::Exchanges) => (&[], &[]),
        (_, Some(Sending::Nothing)) => (&[], &[]),
        (_, Some(Sending::Updates)) => (&[Actions::UPDATE], &[]),
        (_, Some(Sending::Replacements)) => (&[Actions::DELETE, Actions::INSERT], &[]),
        (_, Some(Sending::Exchanges)) => (&[Actions::DELETE], &[Actions::INSERT]),
        (Insert, _) => (&[Actions::INSERT], &[]),
        (Replace, _) if !can_update => (&[Actions::DELETE, Actions::INSERT], &[]),
        (Retake, _) if !can_update => (&[Actions::DELETE], &[Actions::INSERT]),
        _ if matches!(ending, Some(Sending::Updates | Sending::Replacements)) => (&[], &[]),
        (Update | Respell | Replace, _) => (&[Actions::UPDATE], &[]),
        (Exchange | Retake, _) if can_exchange() => (&[Actions::DELETE], &[Actions::INSERT]),
        (Take | Exchange | Retake, _) => (&[], &[Actions::UPDATE]),
    }
}

/// Says that all has been sent that commits below `sent`.
pub fn keepalive(out: &mut Vec<u8>, sent: Lsn, now: i64, wants_reply: bool) {
    with_length(out, b'd', 4, |out| {
        out.put_u8(b'k');
        out.put_u64(sent.0);
        out.put_i64(now);
        out.put_u8(wants_reply.into());
    });
}

/// As in PostgreSQL 15, a generated column is left for the consumer to compute.
fn columns(table: &Table) -> impl Iterator<Item = (usize, &TableColumn)> {
    table.visible_columns().filter(|(_, column)| column.generation.is_none())
}

fn description(table: &Table, now: i64, out: &mut Vec<u8>) {
    let string = |out: &mut Vec<u8>, text: &str| out.extend(text.bytes().chain([0]));
    for (_, column) in columns(table) {
        let oid = column.modifier.oid(column.of);
        // A domain goes by the name of its base.
        let (schema, name) = match column.of.element().unwrap_or(column.of).user() {
            Some(user) => split_name(&user.definition().name),
            None if oid == column.of.oid() => continue,
            None => ("", column.of.element().unwrap_or(column.of).short_name()),
        };
        data(out, Lsn(0), now, |out| {
            out.put_u8(b'Y');
            out.put_u32(oid);
            string(out, schema);
            out.extend(column.of.is_array().then_some(b'_'));
            string(out, name);
        });
    }
    data(out, Lsn(0), now, |out| {
        out.put_u8(b'R');
        out.put_u32(table_oid(table));
        <[&str; 2]>::from(split_name(&table.name)).into_iter().for_each(|name| string(out, name));
        out.put_u8(b'd');
        out.put_u16(columns(table).count() as u16);
        for (at, column) in columns(table) {
            out.put_u8(table.key_columns().contains(&at).into());
            string(out, &column.name);
            out.put_u32(column.modifier.oid(column.of));
            out.put_i32(column.modifier.typmod());
        }
    });
}

/// Fills in the new row, or for a delete the key. A feed has no old rows, so only the primary key can say which row is meant.
fn decode(
    followed: &Followed,
    table: &Table,
    change: &Change,
    placement: &Placement,
    row: &mut Vec<Value>,
) -> Checked<()> {
    let is_outline = |of: Type, _| of.user().is_some_and(|user| matches!(user.form, Form::Outline { .. }));
    if let Some((_, lost)) =
        columns(table).find(|(_, it)| it.of.user().is_some() && it.of.has_part(it.modifier, &is_outline))
    {
        let (column, table) = (&lost.name, &table.name);
        return Err(cannot_go_on(format_args!("the type of column {column} of table {table} is no longer known")));
    }
    let is_insert = change.operation == Operation::Insert;
    let unknown_row =
        |why: &str| cannot_go_on(format_args!("a row of table {} was updated or deleted, {why}", table.name));
    if !is_insert && table.primary_key().is_none() {
        let hint = "Give the table a primary key, or publish only its inserts. Then make a new slot, and copy the tables again.";
        return Err(unknown_row("and the table has no primary key").with_hint(hint));
    }
    row.clear();
    row.resize(table.columns.len(), Value::Null);
    table.decode_key(&change.key, placement, row)?;
    for (at, _) in padded_keys(table) {
        row[at] = table.columns[at].modifier.apply(std::mem::take(&mut row[at]), CastContext::Assignment)?;
    }
    let owner = Fragment::of(&change.key).owner;
    let is_last_key = table.later_key().map(|it| it.id) == followed.table.later_key().map(|it| it.id);
    let built_at = followed.key_built_at.iter().find(|it| is_last_key && it.0 == owner).map(|it| it.1);
    let is_known = match change.operation {
        Operation::Insert => true,
        Operation::Respell => false,
        Operation::Delete => !spelling::is_kept(table) || spelling::decode(table, &change.value, row)?,
        _ => table.later_key().is_none() || Some(change.position) > table.key_added_at.max(built_at),
    };
    if !is_known {
        return Err(unknown_row("and its key was then another, or was spelt otherwise"));
    }
    match change.operation {
        Operation::Delete => Ok(()),
        _ => table.decode_value(&change.value, std::iter::repeat(true), row),
    }
}

/// An XLogData message.
fn data(out: &mut Vec<u8>, lsn: Lsn, now: i64, body: impl FnOnce(&mut Vec<u8>)) {
    with_length(out, b'd', 4, |out| {
        out.put_u8(b'w');
        out.put_u64(lsn.0);
        out.put_u64(lsn.0);
        out.put_i64(now);
        body(out);
    });
}

fn with_length(out: &mut Vec<u8>, tag: u8, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    out.put_slice(&[tag, 0, 0, 0, 0]);
    let start = out.len();
    body(out);
    let length = (out.len() - start + extra) as u32;
    out[start - 4..start].copy_from_slice(&length.to_be_bytes());
}
