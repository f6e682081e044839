//! Hands a crowded row to the next block at once, instead of through the log. The block is sent the site's latest commits, since its
//! node does not have them yet. See `read/ahead_of_log.rs` for why that is safe.
//!
//! Its turn is logged all the same, so the message may be lost or ignored.

use std::collections::VecDeque;

use tidemark_base::{Fragment, Position};
use tidemark_wire::client::Proposed;
use tidemark_wire::message::Origin;
use tidemark_wire::stream::Write;

use crate::leader::pending::Pending;
use crate::{Finished, LogIndex, RowTurn, Term};

/// A healthy member has applied all entries but this many, the one being filled included.
const ENTRIES_KEPT: u64 = 3;
const BYTES_MAX: usize = 16 << 10;

pub(in crate::leader) struct Handover {
    term: Term,
    /// The last commits at the site's present, with no position left out between them.
    commits: VecDeque<Commit>,
    bytes: usize,
    /// Of the last of those.
    position: Position,
    /// To be sent to their gateways.
    pub turns: Vec<(Origin, Finished)>,
}

struct Commit {
    after: Position,
    entry: LogIndex,
    writes: Vec<Write>,
}

impl Handover {
    pub fn new(term: Term) -> Self {
        Self { term, commits: VecDeque::new(), bytes: 0, position: Position::MIN, turns: Vec::new() }
    }

    /// A transaction is about to commit at `position`, with these `writes` and no others. Any commit may be left out.
    pub fn note_commit(&mut self, pending: &Pending, position: Position, writes: &[Write]) {
        let (after, entry) = (pending.frontier.present(), pending.next_index());
        let is_plain = bytes_of(writes) <= BYTES_MAX && !writes.iter().any(|it| Fragment::of(&it.key).is_schema());
        if position != after.next() || !is_plain {
            return;
        }
        let has_gap = std::mem::replace(&mut self.position, position) != after;
        self.bytes += bytes_of(writes);
        while let Some(old) =
            self.commits.pop_front_if(|it| has_gap || self.bytes > BYTES_MAX || it.entry.0 + ENTRIES_KEPT <= entry.0)
        {
            self.bytes -= bytes_of(&old.writes);
        }
        self.commits.push_back(Commit { after, entry, writes: writes.to_vec() });
    }

    /// Sends the turn that has just been given, if it can. Returns the position that its node must have reached to use it.
    pub fn send(&mut self, pending: &Pending, origin: Origin, finished: &Finished) -> Option<Position> {
        let after = self.commits.front().filter(|_| self.position == finished.position)?.after;
        let commits = self.commits.iter().map(|it| it.writes.clone()).collect();
        let proposed = Proposed { term: self.term, schema: pending.frontier.changes.adopted, after, commits };
        let deferred = finished.turn.as_ref().map(|it| it.deferred.clone()).unwrap_or_default();
        let turn = Some(Box::new(RowTurn { deferred, proposed: Some(proposed) }));
        self.turns.push((origin, Finished { answer: Default::default(), turn, ..finished.clone() }));
        Some(after)
    }
}

fn bytes_of(writes: &[Write]) -> usize {
    size_of::<Commit>() + writes.iter().map(|it| it.key.len() + it.value.len()).sum::<usize>()
}
