//! What a gateway is told of its node's standing in the site.

use tidemark_base::Position;

use crate::{LogIndex, Term};

/// How this node stands with its site.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    /// The term of a leader that can be reached.
    pub leader: Option<Term>,
    /// Counting only members that could help to commit.
    pub has_majority: bool,
    /// The entry that the site must commit next, if this node has it.
    pub first_uncommitted: Option<LogIndex>,
    /// Then the log may not get here, nor the outcomes in it.
    pub is_disk_full: bool,
    /// The store is hung, out of room or damaged, so the published view will not move for a long time.
    pub is_store_blocked: bool,
    /// How far the published view has got. No answer may be ahead of it.
    pub published: Position,
}
