//! What the parts of a comparison share: their view of the node, what they ask of it, and the ids of their questions.

use std::sync::Arc;

use tidemark_base::{Moment, NodeId};
use tidemark_wire::compare::CompareMessage;
use tidemark_wire::event::Event;

use super::digest::DigestJob;
use crate::View;
use crate::context::Context;
use crate::site::SiteState;

/// What the comparison may see of its node.
#[derive(Clone, Copy)]
pub(crate) struct NodeState<'a> {
    pub now: Moment,
    pub id: NodeId,
    pub is_serving: bool,
    pub is_leading: bool,
    /// Whether its machine is short of CPU.
    pub is_crowded: bool,
    /// What the store is known to hold.
    pub view: &'a Arc<View>,
    /// As of the last entry applied, which the store may not have reached. The store is never ahead of it.
    pub site: &'a SiteState,
}

/// What the comparison asks of its node.
pub(crate) enum Effect {
    /// It may be addressed to this node itself.
    Send(NodeId, CompareMessage),
    Digest(DigestJob),
    /// Put this in the site's log.
    Propose(Event),
    /// This node's store is wrong, for this reason.
    Outvoted(String),
    /// All of this node's store has been found to agree with all the other members'.
    Agreed,
}

/// Counts on from a random number, so that a late answer to an earlier run of this node matches no question.
pub(super) struct QuestionIds(pub u64);

impl NodeState<'_> {
    pub(super) fn context(&self) -> &Context {
        &self.view.context
    }
}

impl QuestionIds {
    pub(super) fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(1);
        self.0
    }
}
