//! Decides when a site's leader compares, and acts on what it finds.
//!
//! A pass in the background takes one step at a time, at the configured pace. A check, which an operator has asked for,
//! replaces it and walks over many owners at once, without pauses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Fragment, Moment, NodeId, OwnerId, Position, SiteId};
use tidemark_wire::change::Step;
use tidemark_wire::compare::{Answer, Bookmark, CompareMessage, Standing};
use tidemark_wire::event::{Event, KeptCopy};

use super::report::{CheckReport, CheckRequest, ComparisonStatus, Mismatch, MismatchKind, table_name};
use super::walk::{Finding, Walk};
use super::{Effect, NodeState, QuestionIds};

/// Even a step that finds no row takes some messages and a seek.
const STEP_COST_MIN: u64 = 250;
/// Rows count this many times while the machine is short of CPU. A node with 43 million still ends a pass within a day.
const CROWDED_COST: u64 = 8;
/// How often the members are told how far a pass has got, and reminded of a dispute or of an overdue pass.
/// The message may be lost, or a member may restart.
const STANDING_INTERVAL: Duration = Duration::from_secs(5);
/// How many walks of a check run at once, and how many of those may ask the same other site, which has other holders too.
/// A node takes only so many questions, and those that queue there for long time out.
const WALKS_MAX: usize = 32;
const WALKS_PER_WRITER_MAX: usize = 8;

pub(super) struct Coordinator {
    pass: Option<Pass>,
    next_pass_at: Moment,
    /// The last leader's, until a pass begins.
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

/// One comparison of all that the site holds.
struct Pass {
    /// The last change of placement that the site had adopted a step of when the pass began, and which step.
    step: Option<Step>,
    /// `None` in the background.
    request: Option<CheckRequest>,
    /// Those that have not ended.
    walks: Vec<Walk>,
    /// The pace allows no step before this.
    rest_until: Moment,
    report: CheckReport,
    disputed: BTreeSet<Fragment>,
    /// The fragments that it has found to differ from their writer's.
    differing: BTreeMap<Fragment, KeptCopy>,
    /// The owners of which some range could not be compared with their writer's.
    owners_not_compared: BTreeSet<OwnerId>,
    /// When it began, if this leader has seen all the members agree on everything since.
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

    pub fn start_check(&mut self, node: NodeState, request: CheckRequest) {
        if self.pass.as_ref().is_none_or(|pass| pass.request.is_none()) {
            self.pass = Some(Pass::new(node, Some(request)));
        }
    }

    pub fn handle_answer(&mut self, now: Moment, from: NodeId, question: u64, (answer, copy_of): (Answer, Option<u8>)) {
        for walk in self.pass.iter_mut().flat_map(|pass| &mut pass.walks).take(WALKS_MAX) {
            walk.handle_answer(now, from, question, &answer, copy_of);
        }
    }

    pub fn poll(&mut self, node: NodeState, ids: &mut QuestionIds, effects: &mut Vec<Effect>) {
        self.tell_members(node, effects);
        if node.now < self.wake_at() {
            return;
        }
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.step != node.context().step()) {
            // The site may no longer hold what the pass is going through.
            *pass = Pass::new(node, pass.request);
        }
        let bookmark = self.bookmark.take();
        let begin = || bookmark.and_then(|it| Pass::resume(node, *it)).unwrap_or_else(|| Pass::new(node, None));
        self.pass.get_or_insert_with(begin).step(node, ids, effects);
        if let Some(pass) = self.pass.take_if(|pass| pass.walks.is_empty()) {
            self.finish(node, pass, effects);
        }
    }

    pub fn wake_at(&self) -> Moment {
        self.pass.as_ref().map_or(self.next_pass_at, Pass::wake_at)
    }

    pub fn describe(&self, node: NodeState, status: &mut ComparisonStatus) {
        let Standing { age, disputed, .. } = self.standing(node);
        status.mismatches.extend(disputed.into_iter().map(|fragment| Mismatch::of_dispute(node, fragment)));
        let is_on = node.context().tuning.upkeep.compare_rows_per_second > 0;
        status.compared_age_seconds = is_on.then_some(age.as_secs());
        status.running_check = self.pass.as_ref().filter(|pass| pass.request.is_some()).map(|pass| pass.report.clone());
        status.last_check.clone_from(&self.last_check);
    }

    fn standing(&self, node: NodeState) -> Standing {
        let (at, age) = self.compared;
        let found = self.pass.iter().flat_map(|pass| pass.disputed.difference(&self.disputed));
        let held = self.disputed.iter().chain(found).filter(|&&it| node.context().holding(it).is_some());
        let bookmark = self.pass.as_ref().map_or_else(|| self.bookmark.clone(), Pass::bookmark);
        let agreed_since = self.agreed_since.map(|at| node.now.since(at));
        Standing {
            age: age.saturating_add(node.now.since(at)),
            disputed: held.copied().collect(),
            bookmark,
            agreed_since,
        }
    }

    /// It tells its own node too, which may lead again.
    fn tell_members(&mut self, node: NodeState, effects: &mut Vec<Effect>) {
        if self.told_at.is_none_or(|at| node.now.since(at) >= STANDING_INTERVAL) {
            let (has_changed, standing) = (self.told_at.replace(node.now).is_none(), self.standing(node));
            if has_changed
                || standing.bookmark.is_some()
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
        (self.disputed, self.told_at) = (pass.disputed, None);
        let CheckReport { rows, mismatches, not_compared, .. } = &pass.report;
        tracing::debug!(rows, mismatches = mismatches.len(), ?not_compared, "compared this site's copies");
        if pass.request.is_some() {
            self.last_check = Some(pass.report);
        }
    }
}

impl Pass {
    fn new(node: NodeState, request: Option<CheckRequest>) -> Self {
        let is_home = |owner: OwnerId| node.view.frontier.schema.contains_key(&Fragment::home_marker(SiteId(owner.0)));
        Self {
            step: node.context().step(),
            request,
            walks: Walk::all(node.context(), is_home),
            rest_until: node.now,
            report: CheckReport { id: request.map_or(0, |request| request.id), ..CheckReport::default() },
            disputed: BTreeSet::new(),
            differing: BTreeMap::new(),
            owners_not_compared: BTreeSet::new(),
            agreed_since: Some(node.now),
        }
    }

    fn resume(node: NodeState, bookmark: Bookmark) -> Option<Self> {
        let mut pass = Self::new(node, None);
        let done = pass.walks.len().checked_sub(bookmark.walks_left as usize).filter(|_| pass.step == bookmark.step)?;
        pass.walks.drain(..done);
        pass.agreed_since = None;
        pass.disputed.extend(bookmark.disputed);
        pass.report.not_compared.extend(bookmark.not_compared);
        pass.walks.first_mut()?.skip_to(node.context(), bookmark.place).then_some(pass)
    }

    fn bookmark(&self) -> Option<Box<Bookmark>> {
        Some(Box::new(Bookmark {
            step: self.step,
            walks_left: self.walks.len() as u32,
            place: self.walks.first().filter(|_| self.request.is_none())?.place()?,
            disputed: self.disputed.iter().copied().collect(),
            not_compared: self.report.not_compared.iter().cloned().collect(),
        }))
    }

    /// How many of the first walks may run. One that has begun stays among them.
    fn concurrency(&self) -> usize {
        let first = &self.walks[..self.walks.len().min(if self.request.is_some() { WALKS_MAX } else { 1 })];
        let alike_before = |at: usize| first[..at].iter().filter(|walk| walk.writer == first[at].writer).count();
        (0..first.len()).take_while(|&at| alike_before(at) < WALKS_PER_WRITER_MAX).count()
    }

    fn due_at(&self, walk: &Walk) -> Moment {
        if walk.is_asking() { walk.due_at() } else { walk.due_at().max(self.rest_until) }
    }

    fn wake_at(&self) -> Moment {
        self.walks[..self.concurrency()].iter().map(|walk| self.due_at(walk)).min().expect("a pass ends with its walks")
    }

    fn step(&mut self, node: NodeState, ids: &mut QuestionIds, effects: &mut Vec<Effect>) {
        for index in 0..self.concurrency() {
            if node.now < self.due_at(&self.walks[index]) {
                continue;
            }
            if !self.walks[index].is_asking() {
                self.walks[index].ask(node, ids, self.request.is_some(), effects);
                continue;
            }
            let outcome = self.walks[index].conclude(node, effects);
            self.report.rows += outcome.rows_compared;
            for (fragment, finding) in outcome.findings {
                self.note(node, fragment, finding, effects);
            }
            if self.request.is_none() {
                let pace = node.context().tuning.upkeep.compare_rows_per_second;
                let cost = outcome.cost.max(STEP_COST_MIN) * if node.is_crowded { CROWDED_COST } else { 1 };
                self.rest_until = node.now + Duration::from_micros(cost.saturating_mul(1_000_000) / pace);
            }
        }
        let running = self.concurrency();
        let (context, not_compared) = (node.context(), &self.report.not_compared);
        let is_given_up = |it: &NodeId| {
            not_compared.contains(&context.placement().node_name(*it)) || not_compared.contains(context.name(it.site))
        };
        let ended = self.walks[..running].iter().filter(|walk| walk.has_ended());
        let silent = Vec::from_iter(ended.flat_map(Walk::silent).filter(|_| self.request.is_some()));
        // Or else each batch of walks would wait in turn for a node that is down. Any other node of a writer can answer for one.
        for it in silent {
            let has_stand_in = it.site != node.id.site && context.placement().nodes(it.site).count() > 1;
            for walk in &mut self.walks[running..] {
                if is_given_up(&it) || has_stand_in && walk.silent().all(|other| other.site != it.site) {
                    walk.expect_silence(it);
                }
            }
        }
        self.walks.retain(|walk| !walk.has_ended());
    }

    fn note(&mut self, node: NodeState, fragment: Fragment, finding: Finding, effects: &mut Vec<Effect>) {
        let (context, placement) = (node.context(), node.context().placement());
        self.agreed_since.take_if(|_| !matches!(finding, Finding::WriterNotCompared(_) | Finding::Differs { .. }));
        let mismatch = match finding {
            Finding::MemberNotCompared(member) => {
                self.report.not_compared.insert(placement.node_name(member));
                return;
            }
            Finding::WriterNotCompared(writer) => {
                self.report.not_compared.insert(context.name(writer).to_owned());
                self.owners_not_compared.insert(fragment.owner);
                return;
            }
            Finding::Outvoted(member) => {
                Mismatch::new(node, fragment, MismatchKind::Outvoted { node: placement.node_name(member) })
            }
            Finding::Disputed => {
                self.disputed.insert(fragment);
                Mismatch::of_dispute(node, fragment)
            }
            Finding::Differs { writer, at } => {
                Mismatch::of_kept_copy(context, fragment, self.keep_copy(node, fragment, writer, at, effects))
            }
        };
        if !self.report.mismatches.contains(&mismatch) {
            tracing::error!(table = mismatch.table, owner = mismatch.owner, "copies differ: {mismatch}");
            self.report.mismatches.insert(mismatch);
        }
    }

    /// The earliest kept copy of a fragment stays: later writes by the owner may have covered good rows since.
    fn keep_copy(
        &mut self,
        node: NodeState,
        fragment: Fragment,
        writer: SiteId,
        position: Position,
        effects: &mut Vec<Effect>,
    ) -> &KeptCopy {
        self.differing.entry(fragment).or_insert_with(|| {
            node.site.history.kept_copies.get(&fragment).cloned().unwrap_or_else(|| {
                let kept = KeptCopy { table: table_name(node, fragment), writer, position };
                effects.push(Effect::Propose(Event::KeepCopy(fragment, kept.clone())));
                kept
            })
        })
    }

    /// An operator sees a table and its indexes under one name, so they are released together.
    fn release_copies_that_agree(&mut self, node: NodeState, effects: &mut Vec<Effect>) {
        for (&fragment, kept) in &node.site.history.kept_copies {
            let is_alike =
                |(other, its): (&Fragment, &KeptCopy)| other.owner == fragment.owner && its.table == kept.table;
            if !self.differing.iter().any(is_alike) && !self.owners_not_compared.contains(&fragment.owner) {
                let mismatch = Mismatch::of_kept_copy(node.context(), fragment, kept);
                tracing::info!(table = mismatch.table, owner = mismatch.owner, "releasing a copy that agrees again");
                self.report.released.insert(mismatch);
                effects.push(Effect::Propose(Event::ReleaseCopy(fragment)));
            }
        }
    }
}
