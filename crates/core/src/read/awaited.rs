//! What a waiting read waits for, so that it is not run again on every view that cannot serve it either.
//!
//! This only saves work. The read rule alone decides what a read may see, and a reader tries again after a while in any case.

use tidemark_base::{Position, SiteId, Tick};
use tidemark_wire::promises::{FenceId, Marks};

use super::{ReadRequest, View};
use crate::site::Limit;

/// One of a writer's promises, which has sent a read back too far.
#[derive(Clone, Copy)]
pub struct Awaited {
    writer: SiteId,
    promise: Promise,
    /// The oldest position that the read's client accepts.
    needed: Position,
}

#[derive(Clone, Copy)]
enum Promise {
    Mark(fn(Marks) -> Tick),
    Fence(FenceId),
}

/// The highest first. Where two are equal, a read is taken to go by the higher, and so is never woken late.
const MARKS: [fn(Marks) -> Tick; 3] = [|marks| marks.early, |marks| marks.summary, |marks| marks.late];

impl View {
    /// Whether it is worth trying the read again on this view.
    pub fn may_end(&self, Awaited { writer, promise, needed }: Awaited) -> bool {
        let promises = self.frontier.promises(writer);
        let is_passed = match promise {
            Promise::Mark(mark) => Position::end_of(mark(promises.marks)) >= needed,
            Promise::Fence(id) => promises.fence(id).is_none_or(|fence| fence.start >= needed),
        };
        is_passed || self.frontier.carried_mark(self.context.placement(), writer).is_some()
    }

    /// `None` if any newer view may do.
    pub(super) fn awaited(&self, request: ReadRequest, limit: Option<Limit>) -> Option<Awaited> {
        let Limit { through, writer, fence, .. } = limit?;
        let marks = self.frontier.promises(writer).marks;
        let promise = match fence {
            Some(id) => Promise::Fence(id),
            None => Promise::Mark(MARKS.into_iter().find(|mark| Position::end_of(mark(marks)) == through)?),
        };
        let needed = request.freshness.floor(self.time.at(request.began)).max(request.previous);
        Some(Awaited { writer, promise, needed }).filter(|&awaited| !self.may_end(awaited))
    }
}
