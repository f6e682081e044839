//! One comparison of all that a site holds: which of its walks run, how much each asks for, and what they have found.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Fragment, Moment, NodeId, OwnerId, Position, SiteId};
use tidemark_wire::change::Step;
use tidemark_wire::compare::{Answer, Bookmark, Finding};
use tidemark_wire::event::{Event, KeptCopy};

use super::report::{CheckReport, CheckRequest, Mismatch, MismatchKind, table_name};
use super::responder::SHARES_MAX;
use super::walk::{Walk, is_informative};
use super::{Effect, NodeState, QuestionIds};

/// Even a step that finds no row takes some messages and a seek.
const STEP_COST_MIN: u64 = 250;
/// Rows count this many times while the machine is short of CPU. A node with 43 million still ends a pass within a day.
const CROWDED_COST: u64 = 8;
/// How many whole steps the walks of a check ask about at once, and how many of those at one other site, which has other holders too.
/// More walks than that share the steps, since most of a small owner's walk is waiting.
const STEPS_MAX: u32 = 32;
const STEPS_PER_WRITER_MAX: u32 = 8;
const WALKS_MAX: usize = (STEPS_PER_WRITER_MAX * SHARES_MAX) as usize;

pub(super) struct Pass {
    /// The last change of placement that the site had adopted a step of when the pass began, and which step.
    pub step: Option<Step>,
    /// `None` in the background.
    pub request: Option<CheckRequest>,
    /// Those that have not ended.
    walks: Vec<Walk>,
    walk_count: u32,
    /// The pace allows no step before this.
    rest_until: Moment,
    pub report: CheckReport,
    /// Those that have added to the report.
    findings: Vec<(Fragment, Finding)>,
    pub disputed: BTreeSet<Fragment>,
    /// The fragments that it has found to differ from their writer's.
    differing: BTreeMap<Fragment, KeptCopy>,
    /// The owners of which some range could not be compared with their writer's.
    owners_not_compared: BTreeSet<OwnerId>,
    /// When it began, if this leader has seen all the members agree on everything since.
    pub agreed_since: Option<Moment>,
}

impl Pass {
    pub fn begin(
        node: NodeState,
        request: Option<CheckRequest>,
        from: Option<Box<Bookmark>>,
        effects: &mut Vec<Effect>,
    ) -> Self {
        let resumed = from.and_then(|bookmark| Self::new(node, request).resume(node, *bookmark, effects));
        resumed.unwrap_or_else(|| Self::new(node, request))
    }

    fn new(node: NodeState, request: Option<CheckRequest>) -> Self {
        let is_home = |owner: OwnerId| node.view.frontier.schema.contains_key(&Fragment::home_marker(SiteId(owner.0)));
        let walks = Walk::all(node.context(), is_home);
        Self {
            step: node.context().step(),
            request,
            walk_count: walks.len() as u32,
            walks,
            findings: Vec::new(),
            rest_until: node.now,
            report: CheckReport { id: request.map_or(0, |request| request.id), ..CheckReport::default() },
            disputed: BTreeSet::new(),
            differing: BTreeMap::new(),
            owners_not_compared: BTreeSet::new(),
            agreed_since: Some(node.now),
        }
    }

    fn resume(mut self, node: NodeState, bookmark: Bookmark, effects: &mut Vec<Effect>) -> Option<Self> {
        let (context, mut places) = (node.context(), BTreeMap::from_iter(bookmark.places));
        self.walks.retain(|walk| walk.number >= bookmark.next_walk || places.contains_key(&walk.number));
        let is_known = |&(fragment, finding): &(Fragment, Finding)| {
            context.holding(fragment).is_some()
                && match finding {
                    Finding::Outvoted(member) | Finding::MemberNotCompared(member) => context.has_node(member),
                    Finding::Differs { writer, .. } | Finding::WriterNotCompared(writer) => {
                        context.placement().has_site(writer)
                    }
                    Finding::Disputed => true,
                }
        };
        let is_alike = (self.step, self.walk_count) == (bookmark.step, bookmark.walk_count)
            && bookmark.findings.iter().all(is_known)
            && self.walks.iter_mut().all(|it| places.remove(&it.number).is_none_or(|place| it.skip_to(context, place)));
        if !is_alike {
            return None;
        }
        (self.report.rows, self.report.ranges, self.agreed_since) = (bookmark.rows, bookmark.ranges, None);
        for (fragment, finding) in bookmark.findings {
            // A bookmark of the background may be old, and the copy may have been released since.
            if self.request.is_some() || !matches!(finding, Finding::Differs { .. }) {
                self.note(node, fragment, finding, effects);
            }
            if let Finding::MemberNotCompared(member) = finding {
                self.walks.iter_mut().filter(|_| self.request.is_some()).for_each(|it| it.expect_silence(member));
            }
        }
        Some(self)
    }

    pub fn bookmark(&self) -> Box<Bookmark> {
        let (running, waiting) = self.walks.split_at(self.concurrency());
        Box::new(Bookmark {
            check: self.request.map(|request| request.id),
            step: self.step,
            walk_count: self.walk_count,
            places: running.iter().filter_map(|walk| Some((walk.number, walk.place()?))).collect(),
            next_walk: waiting.first().map_or(self.walk_count, |walk| walk.number),
            rows: self.report.rows,
            ranges: self.report.ranges,
            findings: self.findings.clone(),
        })
    }

    pub fn has_ended(&self) -> bool {
        self.walks.is_empty()
    }

    /// How many of the first walks may run. One that has begun stays among them.
    fn concurrency(&self) -> usize {
        self.walks.len().min(if self.request.is_some() { WALKS_MAX } else { 1 })
    }

    /// The share of a step that a walk may ask about, if it is compared with `writer`.
    fn rows_max(&self, node: NodeState, writer: Option<SiteId>) -> u32 {
        let running = &self.walks[..self.concurrency()];
        let alike = running.iter().filter(|walk| writer.is_some() && walk.writer == writer).count() as u32;
        let shares = (running.len() as u32).div_ceil(STEPS_MAX).max(alike.div_ceil(STEPS_PER_WRITER_MAX));
        (node.context().tuning.upkeep.compare_step_rows / shares).max(1)
    }

    pub fn handle_answer(
        &mut self,
        node: NodeState,
        from: NodeId,
        question: u64,
        (answer, copy_of): &(Answer, Option<u8>),
    ) {
        let is_awaited = self.walks.iter().take(WALKS_MAX).any(|walk| walk.awaits(from, question));
        for walk in self.walks.iter_mut().take(WALKS_MAX) {
            if is_awaited && is_informative(answer) {
                walk.wait_for_queue(from, question, node.now + node.context().tuning.timeouts.wait_max);
            }
            walk.handle_answer(node.now, from, question, answer, *copy_of);
        }
    }

    fn due_at(&self, walk: &Walk) -> Moment {
        if walk.is_asking() { walk.due_at() } else { walk.due_at().max(self.rest_until) }
    }

    pub fn wake_at(&self) -> Moment {
        self.walks[..self.concurrency()].iter().map(|walk| self.due_at(walk)).min().unwrap_or_default()
    }

    pub fn step(&mut self, node: NodeState, ids: &mut QuestionIds, effects: &mut Vec<Effect>) {
        for index in 0..self.concurrency() {
            if node.now < self.due_at(&self.walks[index]) {
                continue;
            }
            if !self.walks[index].is_asking() {
                let rows_max = self.rows_max(node, self.walks[index].writer);
                self.walks[index].ask(node, ids, (rows_max, self.request.is_some()), effects);
                continue;
            }
            let outcome = self.walks[index].conclude(node, effects);
            self.report.rows = self.report.rows.saturating_add(outcome.rows_compared);
            self.report.ranges = self.report.ranges.saturating_add((outcome.cost > 0).into());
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
        let known = |it: &Self| {
            let CheckReport { mismatches, not_compared, .. } = &it.report;
            mismatches.len()
                + not_compared.len()
                + it.disputed.len()
                + it.differing.len()
                + it.owners_not_compared.len()
        };
        let before = known(self);
        self.add_to_report(node, fragment, finding, effects);
        if known(self) > before {
            self.findings.push((fragment, finding));
        }
    }

    fn add_to_report(&mut self, node: NodeState, fragment: Fragment, finding: Finding, effects: &mut Vec<Effect>) {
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
    pub fn release_copies_that_agree(&mut self, node: NodeState, effects: &mut Vec<Effect>) {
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
