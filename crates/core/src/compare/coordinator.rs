//! Decides when a site's leader compares, and acts on what it finds.
//!
//! A pass in the background takes one step at a time, at the configured pace. A check, which an operator has asked for,
//! replaces it and walks over many owners at once, without pauses.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Fragment, Moment, NodeId};
use tidemark_wire::compare::{Answer, Bookmark, CompareMessage, Standing};

use super::pass::Pass;
use super::report::{CheckReport, CheckRequest, ComparisonStatus, Mismatch};
use super::{Effect, NodeState, QuestionIds};

/// How often the members are told how far a pass has got, and reminded of a dispute or of an overdue pass.
/// The message may be lost, or a member may restart.
const STANDING_INTERVAL: Duration = Duration::from_secs(5);
/// The same during a check, whose next leader repeats what it has not been told of.
const CHECK_STANDING_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Coordinator {
    pass: Option<Pass>,
    next_pass_at: Moment,
    /// The last leader's, until a pass goes on from it. Or that of a check which has ended, since its operator may ask the next leader.
    bookmark: Option<Box<Bookmark>>,
    /// A moment, and how long before it a pass last ended that left nothing out.
    compared: (Moment, Duration),
    /// By the last pass that ended, or according to the last leader.
    disputed: BTreeSet<Fragment>,
    /// When the members were last told how things stand. `None` if that has changed since.
    told_at: Option<Moment>,
    last_check: Option<CheckReport>,
    /// When the last pass began in which all the members agreed on everything.
    agreed_since: Option<Moment>,
}

impl Coordinator {
    pub fn new(node: NodeState, (heard_at, standing): (Moment, Standing)) -> Self {
        let tuning = &node.context().tuning;
        // Soon, in case leaders change more often than the interval; but not while the site recovers from the change.
        let first_pass_at = node.now + tuning.upkeep.compare_interval / 10;
        Self {
            pass: None,
            next_pass_at: if tuning.upkeep.compare_rows_per_second > 0 { first_pass_at } else { Moment::MAX },
            bookmark: standing.bookmark,
            compared: (heard_at, standing.age),
            disputed: standing.disputed.into_iter().collect(),
            told_at: Some(node.now),
            last_check: None,
            agreed_since: None,
        }
    }

    pub fn start_check(&mut self, node: NodeState, request: CheckRequest, effects: &mut Vec<Effect>) {
        if self.pass.as_ref().is_none_or(|pass| pass.request.is_none()) {
            let bookmark = self.bookmark.take().filter(|it| it.check == Some(request.id));
            self.pass = Some(Pass::begin(node, Some(request), bookmark, effects));
        }
    }

    pub fn handle_answer(&mut self, node: NodeState, from: NodeId, question: u64, answer: (Answer, Option<u8>)) {
        self.pass.iter_mut().for_each(|pass| pass.handle_answer(node, from, question, &answer));
    }

    pub fn poll(&mut self, node: NodeState, ids: &mut QuestionIds, effects: &mut Vec<Effect>) {
        self.tell_members(node, effects);
        if node.now < self.wake_at() {
            return;
        }
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.step != node.context().step()) {
            // The site may no longer hold what the pass is going through.
            *pass = Pass::begin(node, pass.request, None, effects);
        }
        let bookmark = self.bookmark.take_if(|it| it.check.is_none());
        self.pass.get_or_insert_with(|| Pass::begin(node, None, bookmark, effects)).step(node, ids, effects);
        if let Some(pass) = self.pass.take_if(|pass| pass.has_ended()) {
            self.finish(node, pass, effects);
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.pass.as_ref().map_or(self.next_pass_at, Pass::wake_at)
    }

    pub fn describe(&self, node: NodeState, status: &mut ComparisonStatus) {
        let age = self.age(node);
        status.mismatches.extend(self.disputes(node).map(|fragment| Mismatch::of_dispute(node, fragment)));
        let is_on = node.context().tuning.upkeep.compare_rows_per_second > 0;
        status.compared_age_seconds = is_on.then_some(age.as_secs());
        status.running_check = self.pass.as_ref().filter(|pass| pass.request.is_some()).map(|pass| pass.report.clone());
        status.last_check.clone_from(&self.last_check);
    }

    fn age(&self, node: NodeState) -> Duration {
        self.compared.1.saturating_add(node.now.since(self.compared.0))
    }

    fn disputes(&self, node: NodeState) -> impl Iterator<Item = Fragment> {
        let found = self.pass.iter().flat_map(|pass| pass.disputed.difference(&self.disputed));
        self.disputed.iter().chain(found).copied().filter(move |&it| node.context().holding(it).is_some())
    }

    fn standing(&self, node: NodeState) -> Standing {
        Standing {
            age: self.age(node),
            disputed: self.disputes(node).collect(),
            bookmark: self.pass.as_ref().map(Pass::bookmark).or_else(|| self.bookmark.clone()),
            agreed_since: self.agreed_since.map(|at| node.now.since(at)),
        }
    }

    /// It tells its own node too, which may lead again.
    fn tell_members(&mut self, node: NodeState, effects: &mut Vec<Effect>) {
        let is_checking = self.pass.as_ref().is_some_and(|pass| pass.request.is_some());
        let interval = if is_checking { CHECK_STANDING_INTERVAL } else { STANDING_INTERVAL };
        if self.told_at.is_none_or(|at| node.now.since(at) >= interval) {
            let (has_changed, standing) = (self.told_at.replace(node.now).is_none(), self.standing(node));
            if has_changed
                || is_checking
                || standing.bookmark.as_ref().is_some_and(|it| it.check.is_none())
                || !standing.disputed.is_empty()
                || standing.age > node.context().tuning.upkeep.compare_interval
            {
                let members = node.context().placement().nodes(node.id.site);
                effects.extend(members.map(|member| Effect::Send(member, CompareMessage::Standing(standing.clone()))));
            }
        }
    }

    fn finish(&mut self, node: NodeState, mut pass: Pass, effects: &mut Vec<Effect>) {
        if pass.request.is_some_and(|request| request.releases) {
            pass.release_copies_that_agree(node, effects);
        }
        if pass.report.not_compared.is_empty() {
            self.compared = (node.now, Duration::ZERO);
        }
        let tuning = &node.context().tuning;
        if tuning.upkeep.compare_rows_per_second > 0 {
            self.next_pass_at = node.now + tuning.upkeep.compare_interval;
        }
        self.agreed_since = pass.agreed_since.or(self.agreed_since);
        self.bookmark = pass.request.map(|_| pass.bookmark());
        (self.disputed, self.told_at) = (pass.disputed, None);
        let CheckReport { rows, mismatches, not_compared, .. } = &pass.report;
        tracing::debug!(rows, mismatches = mismatches.len(), ?not_compared, "compared this site's copies");
        if pass.request.is_some() {
            self.last_check = Some(pass.report);
        }
    }
}
