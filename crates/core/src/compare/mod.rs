//! Compares copies of the same rows, so that one that has silently diverged is found.
//!
//! A site's leader is the [`coordinator`]. It goes through every fragment that the site holds, one bounded key range at
//! a time ([`walk`]). For each range it picks a position through which its own copy is complete, and asks for a
//! [`digest`] of the rows at that position: from every member of the site, and from the owner's site if that is another.
//! Every node is a [`responder`]. It waits until its own copy is complete through the position too, and keeps the
//! position's versions only while it reads that one range. Each fragment's change feed is compared in the same way.
//!
//! The read rule makes every correct copy give the same rows at one position. So two digests differ only if a copy is
//! wrong, however far apart the nodes are in their logs, and whatever they have collected. What follows is:
//!
//! | finding | what happens |
//! | --- | --- |
//! | A majority of the site agrees against a member. | The member checks that for itself, stops serving and is rebuilt. |
//! | Members differ, and no digest has a majority. | It is reported. Nobody is taken to be wrong. |
//! | The site's majority differs from the owner's. | Either may be right. The site logs a `KeptCopy`, which keeps its rows as they were until an operator releases them. |
//!
//! A store that came as a snapshot has its source's faults. So until a pass has found all members to agree, those two outvote nobody.
//!
//! Apart from that and from kept copies nothing here is durable, and no transaction waits for any of it. The leader tells the members how
//! far a [`pass`] has got, and the next goes on from there.

mod context;
mod coordinator;
mod digest;
mod pass;
mod report;
mod responder;
mod walk;

use tidemark_base::{Moment, NodeId};
use tidemark_wire::compare::{CompareMessage, Standing};

use self::context::QuestionIds;
pub(crate) use self::context::{Effect, NodeState};
use self::coordinator::Coordinator;
pub use self::digest::{DigestJob, DigestResult};
pub use self::report::{CheckReport, CheckRequest, ComparisonStatus, Mismatch, MismatchKind};
use self::responder::Responder;
use crate::DiskError;

/// One node's part in comparing copies.
pub(crate) struct Comparison {
    /// Present while this node leads its site.
    coordinator: Option<Coordinator>,
    /// The last that a coordinator said, and when; or else when this node started. It outlives elections, which would
    /// otherwise silence the alerts that depend on it.
    standing: Option<(Moment, Standing)>,
    /// Since when this run of the node has had its store.
    store_since: Option<Moment>,
    responder: Responder,
    question_ids: QuestionIds,
}

impl Comparison {
    pub fn new(random: u64) -> Self {
        Self {
            coordinator: None,
            standing: None,
            store_since: None,
            responder: Responder::default(),
            question_ids: QuestionIds(random),
        }
    }

    pub fn note_store_replaced(&mut self) {
        self.store_since = None;
    }

    pub fn handle_message(
        &mut self,
        node: NodeState,
        from: NodeId,
        message: CompareMessage,
        effects: &mut Vec<Effect>,
    ) {
        match message {
            CompareMessage::Ask(question) => self.responder.handle_question(node, from, question, None, effects),
            CompareMessage::Outvoted(question, verdict) if from.site == node.id.site => {
                self.responder.handle_question(node, from, question, Some(verdict), effects);
            }
            CompareMessage::Standing(standing) if from.site == node.id.site => {
                if self.store_since.zip(standing.agreed_since).is_some_and(|(at, age)| node.now.since(at) >= age) {
                    effects.push(Effect::Agreed);
                }
                self.standing = Some((node.now, standing));
            }
            CompareMessage::Outvoted(..) | CompareMessage::Standing(_) => {}
            CompareMessage::Answer { question, answer, copy_of } => {
                if let Some(coordinator) = &mut self.coordinator {
                    coordinator.handle_answer(node, from, question, (answer, copy_of));
                }
            }
        }
    }

    /// Fails if the store could not be read.
    pub fn handle_digest(
        &mut self,
        node: NodeState,
        result: DigestResult,
        effects: &mut Vec<Effect>,
    ) -> Result<(), DiskError> {
        self.responder.handle_digest(node, result, effects)
    }

    /// Ignored unless this node leads, and no other check is running. The caller sees that in the status, and asks again.
    pub fn start_check(&mut self, node: NodeState, request: CheckRequest, effects: &mut Vec<Effect>) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.start_check(node, request, effects);
        }
    }

    pub fn poll(&mut self, node: NodeState, effects: &mut Vec<Effect>) {
        self.store_since.get_or_insert(node.now);
        self.responder.poll(node, effects);
        let standing = self.standing.get_or_insert_with(|| (node.now, Standing::default()));
        if node.is_leading && node.is_serving {
            let coordinator = self.coordinator.get_or_insert_with(|| Coordinator::new(node, standing.clone()));
            coordinator.poll(node, &mut self.question_ids, effects);
        } else {
            self.coordinator = None;
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.responder.wake_at().min(self.coordinator.as_ref().map_or(Moment::MAX, Coordinator::wake_at))
    }

    pub fn status(&self, node: NodeState) -> ComparisonStatus {
        let mut status = ComparisonStatus::default();
        let kept = node.site.history.kept_copies.iter();
        status.mismatches.extend(kept.map(|(&fragment, kept)| Mismatch::of_kept_copy(node.context(), fragment, kept)));
        self.responder.describe(&mut status);
        if let Some(coordinator) = &self.coordinator {
            coordinator.describe(node, &mut status);
        }
        status
    }
}
