//! What a waiting transaction keeps of its last run: a guess at what the next will read, and often as good as the next.

use std::mem::take;

use tidemark_base::Position;

use crate::View;
use crate::leader::pending::Pending;
use crate::run::{Memo, Ran, Reads, RunAhead};

#[derive(Default)]
pub(in crate::leader) struct LastRun {
    /// Of other writers' rows.
    pub reads: Reads,
    memo: Memo,
    /// All else that came of it, if that is small and the memo has all that it rests on.
    rest: Option<Box<Ran>>,
    /// In place of all those, before its first run on the leader's thread.
    ahead: Option<Box<RunAhead>>,
}

pub(in crate::leader) enum Resumed {
    /// Nothing that it read has changed. The read rule has yet to be checked.
    Same(Box<Ran>),
    /// The same for a run that was made ahead, whose reads have never been checked.
    Ahead(Box<Ran>),
    /// It must run again, but need not read these again.
    Again(Memo),
}

impl LastRun {
    pub fn new(mut ran: Ran) -> Self {
        let is_kept = ran.memo.as_ref().is_some_and(|memo| memo.is_whole_with(ran.bytes()));
        let (reads, memo) = (take(&mut ran.reads), ran.memo.take().unwrap_or_default());
        Self { reads, memo, rest: is_kept.then(|| Box::new(ran)), ahead: None }
    }

    pub fn of_run_ahead(ahead: Box<RunAhead>) -> Self {
        Self { ahead: Some(ahead), ..Self::default() }
    }

    pub fn of_reads(reads: Reads) -> Self {
        Self { reads, ..Self::default() }
    }

    /// What it is worth at the later position `at`.
    pub fn resume(mut self, at: Position, view: &View, pending: &Pending) -> Resumed {
        let Pending { frontier, overlay, changed, rewritten, .. } = pending;
        if let Some(ahead) = self.ahead {
            return ahead
                .validate(at, rewritten, (view, frontier, overlay))
                .map_or_else(Resumed::Again, Resumed::Ahead);
        }
        let is_same = self.memo.advance(at, changed);
        match self.rest {
            Some(mut ran) if is_same => {
                (ran.reads, ran.memo) = (self.reads, Some(self.memo));
                Resumed::Same(ran)
            }
            _ => Resumed::Again(self.memo),
        }
    }
}
