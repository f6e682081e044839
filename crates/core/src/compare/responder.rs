//! Answers questions about this node's rows, and accepts that it is outvoted only after it has looked again.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Fragment, Keys, LayoutId, Moment, NodeId, Position};
use tidemark_wire::compare::{Answer, CompareMessage, Question, Verdict};

use super::digest::{DigestJob, DigestResult, Task};
use super::report::{ComparisonStatus, Mismatch, MismatchKind};
use super::{Effect, NodeState};
use crate::rules::Read;
use crate::{DiskError, View};

/// Waiting and running together, in whole steps. A holder of this site's rows asks about a few at a time, in all.
const STEPS_MAX: u64 = 256;
/// Into how many questions a step may be split.
pub(super) const SHARES_MAX: u32 = 32;
const RECHECK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Responder {
    /// For this node's copy to become complete through the question's position, each until a deadline.
    waiting: Vec<(Task, Moment)>,
    recheck_at: Moment,
    /// The sum of the [`weight`] of those and of the jobs that are running.
    load: u64,
    rows_read: u64,
    times_outvoted: u64,
    last_outvoted: Option<Mismatch>,
}

impl Responder {
    pub fn handle_question(
        &mut self,
        node: NodeState,
        asker: NodeId,
        question: Question,
        verdict: Option<Verdict>,
        effects: &mut Vec<Effect>,
    ) {
        let placement = node.context().placement();
        let holds = |site| placement.has_site(site) && placement.holding(site, question.fragment()).is_some();
        let is_valid = question.is_well_formed()
            && holds(node.id.site)
            && holds(asker.site)
            && question.span.end <= question.fragment().span().end;
        let task = Task { asker, question, verdict };
        if is_valid && self.load < STEPS_MAX * u64::from(SHARES_MAX) {
            let patience = node.context().tuning.timeouts.wait_max + node.context().plan.lag(node.id.site);
            self.try_to_start(node, task, node.now + patience, effects);
        } else {
            reply(node, task, Answer::Unavailable, effects);
        }
    }

    pub fn handle_digest(
        &mut self,
        node: NodeState,
        DigestResult { task, view, answer }: DigestResult,
        effects: &mut Vec<Effect>,
    ) -> Result<(), DiskError> {
        self.load -= weight(node, &task);
        // What was read from a store that has been replaced since says nothing about this node.
        if !node.is_serving || !Arc::ptr_eq(&view.readers, &node.view.readers) {
            reply(node, task, Answer::Unavailable, effects);
            return Ok(());
        }
        // A pin keeps neither dropped tables nor expired request ids, so these may have gone while the job was reading.
        let fragment = task.question.fragment();
        let answer = match answer? {
            _ if view.refusal_if_lost(fragment).is_some() => Answer::Unavailable,
            // The asker has been removed while its question waited, and writes have gone on without its fences.
            _ if !node.context().placement().has_site(task.asker.site) => Answer::Unavailable,
            // Notes arrive after their positions have passed, and soon cease to matter.
            _ if node.site.frontier.is_dropped(fragment.table) || fragment == Fragment::NOTES => Answer::Dropped,
            _ if task.question.written_from < written_from(node, fragment) => Answer::Unavailable,
            answer => answer,
        };
        if let Some(digest) = answer.digest() {
            self.rows_read += if task.question.feed.is_none() { digest.rows.into() } else { 0 };
            if task.verdict.as_ref().is_some_and(|verdict| verdict.is_confirmed_by(digest)) {
                self.accept_being_outvoted(node, fragment, effects);
            }
        }
        reply(node, task, answer, effects);
        Ok(())
    }

    pub fn poll(&mut self, node: NodeState, effects: &mut Vec<Effect>) {
        if node.now >= self.wake_at() {
            for (task, deadline) in std::mem::take(&mut self.waiting) {
                self.load -= weight(node, &task);
                self.try_to_start(node, task, deadline, effects);
            }
        }
    }

    pub fn wake_at(&self) -> Moment {
        if self.waiting.is_empty() { Moment::MAX } else { self.recheck_at }
    }

    pub fn describe(&self, status: &mut ComparisonStatus) {
        status.rows_read = self.rows_read;
        status.times_outvoted = self.times_outvoted;
        status.last_outvoted.clone_from(&self.last_outvoted);
    }

    fn try_to_start(&mut self, node: NodeState, task: Task, deadline: Moment, effects: &mut Vec<Effect>) {
        let (view, at) = (node.view, task.question.at);
        let has_schema =
            !task.question.fragment().is_catalog() || view.frontier.changes.adopted >= task.question.schema;
        let is_ready = node.is_serving && has_schema && is_complete(view, task.question.fragment(), at);
        // The catalog's versions are never collected, so any pin will do.
        let pinned = if task.question.fragment().is_catalog() { view.frontier.present() } else { at };
        if is_ready && let Some(pin) = view.readers.pin(pinned) {
            self.load += weight(node, &task);
            effects.push(Effect::Digest(DigestJob { task, view: view.clone(), pin }));
        } else if !is_ready && node.is_serving && node.now < deadline {
            if self.waiting.is_empty() {
                self.recheck_at = node.now + RECHECK_INTERVAL;
            }
            self.load += weight(node, &task);
            self.waiting.push((task, deadline));
        } else {
            reply(node, task, Answer::Unavailable, effects);
        }
    }

    fn accept_being_outvoted(&mut self, node: NodeState, fragment: Fragment, effects: &mut Vec<Effect>) {
        let kind = MismatchKind::Outvoted { node: node.context().placement().node_name(node.id) };
        let mismatch = Mismatch::new(node, fragment, kind);
        effects.push(Effect::Outvoted(mismatch.to_string()));
        self.times_outvoted += 1;
        self.last_outvoted = Some(mismatch);
    }
}

/// In shares of a step.
fn weight(node: NodeState, task: &Task) -> u64 {
    let share = (node.context().tuning.upkeep.compare_step_rows / SHARES_MAX).max(1);
    task.question.rows_max.div_ceil(share).min(SHARES_MAX).into()
}

/// From which position on this node is sure to have every row of `fragment` that has not been deleted.
pub(super) fn written_from(node: NodeState, fragment: Fragment) -> Position {
    match fragment.table.layout {
        LayoutId::REQUESTS => node.site.history.retention.requests_from,
        _ => Position::MIN,
    }
}

/// The read rule, for a whole fragment. The last part refuses a position inside the gap that a reseed left. A digest
/// reads only the store, so that must have every large update too.
fn is_complete(view: &View, fragment: Fragment, at: Position) -> bool {
    let (placement, span) = (view.context.placement(), fragment.span());
    let Some(holding) = view.context.holding(fragment) else { return false };
    view.is_installed_through(at)
        && view.frontier.complete_through(placement, holding, fragment) >= at
        && view.frontier.limit(placement, holding, Read::whole(Keys::Span(&span.start, &span.end)), at).is_none()
}

/// Whoever says that this node is outvoted wants no answer.
fn reply(node: NodeState, task: Task, answer: Answer, effects: &mut Vec<Effect>) {
    if task.verdict.is_none() {
        let copy_of = node.site.lineage.filter(|&member| member != node.id.member);
        effects.push(Effect::Send(task.asker, CompareMessage::Answer { question: task.question.id, answer, copy_of }));
    }
}
