//! Lets a block that has its turn at a crowded row read what the leader has only proposed, so that the row does not stand idle for a sync.
//!
//! Between two positions in one tick and lane of one site there are only that site's own commits. So a view that stands at the first,
//! with those commits laid over it, is the whole state at the second, and its copies are just as complete there.
//!
//! That state is real only once the log has committed it. A view shows that it has by getting there in the same term. A later
//! term may use the same positions for other commits, so the block must then run again on what that term has.

use std::cmp::Ordering;

use tidemark_base::Position;
use tidemark_wire::client::Proposed;
use tidemark_wire::schema::ChangeNumber;

use super::View;
use crate::Term;
use crate::run::Overlay;

pub(super) struct AheadOfLog {
    pub position: Position,
    pub overlay: Overlay,
    term: Term,
    schema: ChangeNumber,
    after: Position,
}

/// What a view knows of the proposed commits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Committed,
    /// They may be lost.
    Overtaken,
    Open,
    /// The same, but they cannot be laid over this view.
    OutOfReach,
}

impl AheadOfLog {
    pub fn new(Proposed { term, schema, after, commits }: Proposed) -> Self {
        let (mut position, mut overlay) = (after, Overlay::default());
        for writes in commits {
            position = position.next();
            writes.iter().enumerate().for_each(|(place, write)| overlay.insert(write, position, place));
        }
        Self { position, overlay, term, schema, after }
    }

    pub fn fate(&self, view: &View) -> Fate {
        match view.term.cmp(&self.term) {
            #[cfg(debug_assertions)]
            Ordering::Greater if crate::Mistake::TrustProposedWrites.is_planted() => Fate::Committed,
            Ordering::Greater => Fate::Overtaken,
            Ordering::Equal if view.position() >= self.position => Fate::Committed,
            _ if view.is_followed_by(self.term, self.schema, self.after) => Fate::Open,
            _ => Fate::OutOfReach,
        }
    }
}

impl View {
    /// Whether the commits that the leader of `term` has proposed `after` that position, under that `schema`, can be laid over it.
    pub(crate) fn is_followed_by(&self, term: Term, schema: ChangeNumber, after: Position) -> bool {
        self.term == term && self.frontier.changes.adopted == schema && self.position() >= after
    }
}
