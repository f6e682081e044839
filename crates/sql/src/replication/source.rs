//! One owner's feed of one table, as a consumer goes through it a page at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_base::{Access, Change, Changes, Fragment, Position};

use super::cannot_go_on;
use super::selection::Followed;
use crate::error::Result;

pub(super) struct Source {
    pub followed: Arc<Followed>,
    pub fragment: Fragment,
    /// Those that are counted, and have yet to be sent.
    pub changes: VecDeque<Change>,
    /// Where the next page begins: after this `seq`, unless that is zero, and not before this position.
    pub next: (u64, Position),
    /// Unless all has been read for now: how many more changes the transaction at `next` has.
    pub rest: Option<u64>,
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
        Self { followed, fragment, changes: VecDeque::new(), next, rest: Some(0) }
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
