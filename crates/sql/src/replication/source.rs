//! One owner's feed of one table, as a consumer goes through it a page at a time.
//!
//! There may be very many, so each keeps only as many bytes as it is allowed. Of the first change beyond those it notes the place,
//! which is all that the merge needs until it gets there.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Access, Change, Changes, Fragment, Position};

use super::cannot_go_on;
use super::selection::Followed;
use crate::error::Result;

/// Changes that are put off are kept in memory up to this much, and otherwise read again.
const PUT_OFF_BYTES_MAX: usize = 256 << 10;
/// A small change may share a buffer of about this size with those around it.
const SHARED_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Source {
    pub followed: Arc<Followed>,
    pub fragment: Fragment,
    /// Those that are counted, and have yet to be sent.
    pub changes: VecDeque<Change>,
    /// Where the next page begins: after this `seq`, unless that is zero, and not before this position.
    pub next: (u64, Position),
    /// Unless all has been read for now: how many more changes the transaction at `next` has.
    pub rest: Option<u64>,
    upcoming: Option<Upcoming>,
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

/// The next change that is counted, when there was no room for it.
#[derive(Clone, Copy)]
struct Upcoming {
    seq: u64,
    kind: (Position, usize),
    bytes: usize,
    /// How many its transaction has in this feed, from it on.
    count: u64,
}

pub(super) struct Page {
    changes: VecDeque<Change>,
    rest: Option<u64>,
    upcoming: Option<Upcoming>,
}

impl Page {
    pub fn bytes(&self) -> usize {
        self.changes.iter().map(weight).sum()
    }
}

impl Source {
    /// For the changes `after` the end of a tick. `seq` is that of the last one before them, or zero.
    pub fn new(followed: Arc<Followed>, fragment: Fragment, after: Position, seq: u64) -> Self {
        let from = followed.terms.iter().map(|term| term.from).min().unwrap_or_default();
        let next = if from > after { (0, from) } else { (seq, after) };
        let (changes, upcoming, put_off, passed) = Default::default();
        Self { followed, fragment, changes, next, rest: Some(0), upcoming, put_off, passed }
    }

    /// At most `limit` changes, of at most `bytes_max` in all.
    pub fn read(&self, limit: usize, bytes_max: usize, access: &mut dyn Access) -> Result<Page> {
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
        let end = page.rows.last().map(|last| last.position).zip(rest);
        let mut changes = VecDeque::from(page.rows);
        for change in changes.iter_mut().filter(|change| !self.is_counted(change.position)) {
            (change.key, change.value) = Default::default();
        }
        let upcoming = cut(&mut changes, end, bytes_max, |change| self.is_counted(change.position));
        Ok(Page { changes, rest: rest.filter(|_| upcoming.is_none()), upcoming })
    }

    /// Takes as much of `page` as is not later than `through`, to which the feed was complete when it was read.
    pub fn take(&mut self, Page { mut changes, rest, upcoming }: Page, through: Position) {
        let count = changes.partition_point(|change| change.position <= through);
        (self.rest, self.upcoming) = (rest.filter(|_| count == changes.len()), None);
        changes.truncate(count);
        self.next = changes.back().map_or(self.next, |last| (last.seq, last.position));
        changes.retain(|change| self.is_counted(change.position));
        self.changes.extend(changes);
        self.stop_before(upcoming.filter(|it| it.kind.0 <= through));
    }

    /// Gives up the changes beyond `bytes_max`, to read them again later.
    pub fn shrink_to(&mut self, bytes_max: usize) {
        let upcoming = cut(&mut self.changes, self.rest.map(|rest| (self.next.1, rest)), bytes_max, |_| true);
        self.stop_before(upcoming);
    }

    fn stop_before(&mut self, upcoming: Option<Upcoming>) {
        if let Some(Upcoming { seq, kind: (position, _), count, .. }) = upcoming {
            (self.next, self.rest, self.upcoming) = ((seq - 1, position), Some(count), upcoming);
        }
    }

    /// What a transaction writes to a storage that it then truncates has no effect.
    fn is_counted(&self, at: Position) -> bool {
        let is_in_time = |end| at < end || at == end && !self.followed.is_truncated();
        self.followed.ended_at.is_none_or(is_in_time) && self.followed.actions_at(at).is_some()
    }

    pub fn pop(&mut self) -> Option<(Change, Pass)> {
        let change = self.changes.pop_front()?;
        let pass = if change.seq <= self.passed { Pass::Second } else { Pass::First };
        self.passed = self.passed.max(change.seq);
        Some((change, pass))
    }

    pub fn put_off(&mut self, change: Change) {
        let (first_seq, kind) = (change.seq, kind_of(&change));
        let put_off = self.put_off.get_or_insert(PutOff { first_seq, kind, changes: Vec::new(), bytes: 0 });
        put_off.bytes += weight(&change);
        put_off.changes.extend((put_off.bytes <= PUT_OFF_BYTES_MAX).then_some(change));
    }

    /// Goes back to the changes that were put off, once no other of their kind is left.
    pub fn go_back_if_due(&mut self) {
        let (is_unread, next_kind) = (self.must_read(), self.next_kind());
        let Some(put_off) = self.put_off.take_if(|it| !is_unread && Some(it.kind) != next_kind) else { return };
        if put_off.bytes <= PUT_OFF_BYTES_MAX {
            put_off.changes.into_iter().rev().for_each(|change| self.changes.push_front(change));
        } else {
            (self.changes, self.next, self.rest) = (VecDeque::new(), (put_off.first_seq - 1, put_off.kind.0), Some(0));
            self.upcoming = None;
        }
    }

    /// Whether it cannot tell what comes next.
    pub fn must_read(&self) -> bool {
        self.changes.is_empty() && self.rest.is_some() && self.upcoming.is_none()
    }

    pub fn has_more(&self) -> bool {
        !self.changes.is_empty() || self.rest.is_some()
    }

    /// The position of its next change, and that one's [place](tidemark_base::Operation::place_in_feed) in its transaction.
    pub fn next_kind(&self) -> Option<(Position, usize)> {
        self.changes.front().map(kind_of).or(self.upcoming.map(|it| it.kind))
    }

    pub fn position(&self) -> Option<Position> {
        self.changes.front().map(|change| change.position).or(self.upcoming.map(|it| it.kind.0))
    }

    pub fn bytes(&self) -> usize {
        self.changes.iter().map(weight).sum()
    }

    /// What the first change that it has yet to read would take, as far as that is known.
    pub fn upcoming_bytes(&self) -> usize {
        self.upcoming.map_or(0, |it| it.bytes)
    }

    /// What it takes to keep its next change.
    pub fn next_bytes(&self) -> usize {
        self.changes.front().map_or(self.upcoming_bytes(), weight)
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

fn weight(change: &Change) -> usize {
    size_of::<Change>() + change.key.len() + change.value.len()
}

/// Drops the `changes` from the first on that counts and passes `bytes_max`. `end` is where they were read to, with how many more that
/// transaction has.
fn cut(
    changes: &mut VecDeque<Change>,
    end: Option<(Position, u64)>,
    bytes_max: usize,
    counts: impl Fn(&Change) -> bool,
) -> Option<Upcoming> {
    let mut bytes = 0;
    let first = changes.iter().position(|change| {
        bytes += if counts(change) { weight(change) } else { 0 };
        bytes > bytes_max
    });
    let upcoming = first.map(|at| {
        let change = &changes[at];
        let read = changes.range(at..).take_while(|later| later.position == change.position).count() as u64;
        let unread = end.filter(|&(position, _)| position == change.position).map_or(0, |(_, rest)| rest);
        Upcoming { seq: change.seq, kind: kind_of(change), bytes: weight(change), count: read + unread }
    });
    changes.truncate(first.unwrap_or(usize::MAX));
    if bytes_max < SHARED_BUFFER_BYTES {
        changes.shrink_to_fit();
        for Change { key, value, .. } in changes {
            (*key, *value) = (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        }
    }
    upcoming
}
