//! One owner's feed of one table, as a consumer goes through it a page at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_base::{Access, Change, Changes, Fragment, Position};

use super::cannot_go_on;
use super::selection::Followed;
use crate::error::Result;

/// Changes that are put off are kept in memory up to this much, and otherwise read again.
const PUT_OFF_BYTES_MAX: usize = 256 << 10;

pub(super) struct Source {
    pub followed: Arc<Followed>,
    pub fragment: Fragment,
    /// Those that are counted, and have yet to be sent.
    pub changes: VecDeque<Change>,
    /// Where the next page begins: after this `seq`, unless that is zero, and not before this position.
    pub next: (u64, Position),
    /// Unless all has been read for now: how many more changes the transaction at `next` has.
    pub rest: Option<u64>,
    put_off: Option<PutOff>,
    /// The changes up to this `seq` have had their first pass.
    passed: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pass {
    First,
    Second,
}

/// Changes of one transaction and one kind, of which a part is sent only after all the others.
struct PutOff {
    first_seq: u64,
    kind: (Position, usize),
    changes: Vec<Change>,
    bytes: usize,
}

pub(super) struct Page {
    changes: Vec<Change>,
    rest: Option<u64>,
}

impl Source {
    /// For the changes `after` the end of a tick. `seq` is that of the last one before them, or zero.
    pub fn new(followed: Arc<Followed>, fragment: Fragment, after: Position, seq: u64) -> Self {
        let from = followed.terms.iter().map(|term| term.from).min().unwrap_or_default();
        let next = if from > after { (0, from) } else { (seq, after) };
        Self { followed, fragment, changes: VecDeque::new(), next, rest: Some(0), put_off: None, passed: 0 }
    }

    pub fn read(&self, limit: usize, access: &mut dyn Access) -> Result<Page> {
        let gone = |access: &dyn Access| {
            let (table, owner) = (&self.followed.table.name, access.placement().owner_name(self.fragment.owner));
            cannot_go_on(format_args!("changes to {owner}'s rows of table {table} are no longer kept"))
        };
        let Changes::Found(page) = access.changes_from(self.fragment, self.next, limit)? else {
            return Err(gone(access).into());
        };
        if self.next.0 > 0 && page.rows.first().is_some_and(|first| first.seq != self.next.0 + 1) {
            return Err(gone(access).into());
        }
        let rest = match page.rows.last().filter(|_| page.is_full) {
            None => None,
            Some(last) => {
                let end = access.last_change_through(self.fragment, last.position)?;
                Some(end.and_then(|(end, _)| end.checked_sub(last.seq)).ok_or_else(|| gone(access))?)
            }
        };
        Ok(Page { changes: page.rows, rest })
    }

    /// Takes as much of `page` as is not later than `through`, to which the feed was complete when it was read.
    pub fn take(&mut self, Page { mut changes, rest }: Page, through: Position) {
        let count = changes.partition_point(|change| change.position <= through);
        self.rest = rest.filter(|_| count == changes.len());
        changes.truncate(count);
        self.next = changes.last().map_or(self.next, |last| (last.seq, last.position));
        // What a transaction writes to a storage that it then truncates has no effect.
        let (end, is_truncated) = (self.followed.ended_at.unwrap_or(Position::MAX), self.followed.is_truncated());
        let is_counted = |at| (at < end || at == end && !is_truncated) && self.followed.actions_at(at).is_some();
        self.changes.extend(changes.into_iter().filter(|change| is_counted(change.position)));
    }

    /// There must be one.
    pub fn pop(&mut self) -> (Change, Pass) {
        let change = self.changes.pop_front().expect("it has just been seen");
        let pass = if change.seq <= self.passed { Pass::Second } else { Pass::First };
        self.passed = self.passed.max(change.seq);
        (change, pass)
    }

    pub fn put_off(&mut self, change: Change) {
        let (first_seq, kind) = (change.seq, kind_of(&change));
        let put_off = self.put_off.get_or_insert(PutOff { first_seq, kind, changes: Vec::new(), bytes: 0 });
        put_off.bytes += size_of::<Change>() + change.key.len() + change.value.len();
        put_off.changes.extend((put_off.bytes <= PUT_OFF_BYTES_MAX).then_some(change));
    }

    /// Goes back to the changes that were put off, once no other of their kind is left.
    pub fn go_back_if_due(&mut self) {
        let (is_unread, next_kind) = (self.must_read(), self.changes.front().map(kind_of));
        let Some(put_off) = self.put_off.take_if(|it| !is_unread && Some(it.kind) != next_kind) else { return };
        if put_off.bytes <= PUT_OFF_BYTES_MAX {
            put_off.changes.into_iter().rev().for_each(|change| self.changes.push_front(change));
        } else {
            (self.changes, self.next, self.rest) = (VecDeque::new(), (put_off.first_seq - 1, put_off.kind.0), Some(0));
        }
    }

    pub fn must_read(&self) -> bool {
        self.changes.is_empty() && self.rest.is_some()
    }

    pub fn position(&self) -> Option<Position> {
        self.changes.front().map(|change| change.position)
    }

    /// How many changes it has at `position`, where it stands.
    pub fn count_at(&self, position: Position) -> u64 {
        let unread = self.rest.filter(|_| self.next.1 == position).unwrap_or(0);
        self.changes.partition_point(|change| change.position <= position) as u64 + unread
    }
}

fn kind_of(change: &Change) -> (Position, usize) {
    (change.position, change.operation.place_in_feed())
}
