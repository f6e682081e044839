//! Joins [`crate::compare`] to the rest of the node.

use tidemark_base::{Moment, NodeId};
use tidemark_wire::compare::CompareMessage;
use tidemark_wire::message::Body;

use super::Node;
use crate::compare::{Comparison, Effect, NodeState};
use crate::{CheckRequest, ComparisonStatus, DigestResult, DiskError, Output};

impl Node {
    pub(super) fn poll_comparison(&mut self, now: Moment) -> Result<(), DiskError> {
        self.with_comparison(now, Comparison::poll)
    }

    pub(super) fn handle_compare(
        &mut self,
        now: Moment,
        from: NodeId,
        message: CompareMessage,
    ) -> Result<(), DiskError> {
        self.with_comparison(now, |comparison, node, effects| comparison.handle_message(node, from, message, effects))
    }

    pub(super) fn handle_digest(&mut self, now: Moment, result: DigestResult) -> Result<(), DiskError> {
        let read =
            self.with_comparison(now, |comparison, node, effects| comparison.handle_digest(node, result, effects))?;
        self.check_store(read)
    }

    pub(super) fn start_check(&mut self, now: Moment, request: CheckRequest) -> Result<(), DiskError> {
        self.with_comparison(now, |comparison, node, effects| comparison.start_check(node, request, effects))
    }

    pub(super) fn comparison_status(&self, now: Moment) -> ComparisonStatus {
        let (is_serving, is_leading) = (self.is_serving(), self.leader.is_some());
        let (view, site, is_crowded) = (&self.replica.view, &self.replica.state, self.load.is_short_of_cores());
        self.comparison.status(NodeState { now, id: self.id, is_serving, is_leading, is_crowded, view, site })
    }

    /// Lets the comparison act, and carries out what it asks for.
    fn with_comparison<T>(
        &mut self,
        now: Moment,
        act: impl FnOnce(&mut Comparison, NodeState, &mut Vec<Effect>) -> T,
    ) -> Result<T, DiskError> {
        let (is_serving, is_leading, mut effects) = (self.is_serving(), self.leader.is_some(), Vec::new());
        let (view, site, is_crowded) = (&self.replica.view, &self.replica.state, self.load.is_short_of_cores());
        let node = NodeState { now, id: self.id, is_serving, is_leading, is_crowded, view, site };
        let result = act(&mut self.comparison, node, &mut effects);
        self.has_news_for_leader |= !effects.is_empty();
        for effect in effects {
            match effect {
                Effect::Send(to, message) if to == self.id => self.handle_compare(now, to, message)?,
                Effect::Send(to, message) => self.outbox.push(Output::send(to, Body::Compare(message))),
                Effect::Digest(job) => self.outbox.push(Output::Digest(job)),
                Effect::Propose(event) => self.leader.as_mut().expect("only a leader coordinates").propose(event),
                Effect::Agreed => self.replica.state.lineage = Some(self.id.member),
                Effect::Outvoted(reason) => self.note_outvoted(reason)?,
            }
        }
        Ok(result)
    }
}
