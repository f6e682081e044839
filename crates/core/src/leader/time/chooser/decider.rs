//! Adds up the sites' reports, and decides when the choice of lanes should change.
//!
//! It must not flap. So a change needs a clear gain, twice in a row, and each time that lanes go on or off, the next such
//! switch must wait twice as long.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{LanePolicy, Moment, Summary, TableId};
use tidemark_wire::traffic::{LaneChoice, LateTables, Traffic};

use super::awaiting::{Awaiting, Evidence};
use super::costs::{Delays, Workload};
use super::foresight::Foresight;
use super::sampler::LISTED_MAX;
use super::steadiness::Steadiness;
use super::stretch::Stretch;
use crate::context::Context;
use crate::site::Frontier;

/// What is left of the counts after each look at them. But this many writers are remembered, however long ago they were.
const FADING: f64 = 0.7;
const REMEMBERED: f64 = 300.0;
/// With fewer writers than this in the faded counts, nothing changes.
const WRITERS_MIN: f64 = 100.0;
/// The same under `outages = "carry"`, which needs two lanes however little traffic there is to speed up. It holds once a writer has
/// read another site's rows. A few writes before that may be the loading of the very tables that must stay early to be carried.
const WRITERS_MIN_TO_CARRY: f64 = 5.0;
/// Lanes go on if they would cut the waits to this share, and off if they do not cut them below that.
const ON_BELOW: f64 = 0.65;
const OFF_ABOVE: f64 = 0.9;
/// One set of late tables replaces another if it cuts the waits by this share of a period.
const WORTH_MOVING: f64 = 0.005;
/// With two lanes there are no tides to measure. Their last period is forgotten by one part in this many at each look.
const PERIOD_MEMORY: u32 = 500;
/// The least and the most looks between two switches.
const DWELL: (u32, u32) = (4, 120);

pub(in crate::leader) struct Decider {
    context: Arc<Context>,
    workload: Workload,
    evidence: Evidence,
    steadiness: Steadiness,
    stretch: Stretch,
    look_at: Moment,
    /// What the period of the tides is, or would be with one lane.
    period: Duration,
    /// What the last look would have chosen, if that was not what is in force.
    proposed: Option<LateTables>,
    /// How many looks it has been since lanes went on or off, and how many it must be before they do again.
    since_switch: u32,
    dwell: u32,
}

impl Decider {
    pub fn new(context: Arc<Context>) -> Self {
        let (workload, dwell) = (Workload::default(), DWELL.0);
        Self {
            context,
            workload,
            evidence: Evidence::default(),
            steadiness: Steadiness::default(),
            stretch: Stretch::default(),
            look_at: Moment(0),
            period: Duration::ZERO,
            proposed: None,
            since_switch: DWELL.1,
            dwell,
        }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        self.context = context;
    }

    pub fn hear(&mut self, now: Moment, traffic: Traffic, awaiting: &Awaiting) {
        self.steadiness.hear(now, &traffic, &awaiting.unawaited);
        self.stretch.hear(traffic.stretches_needed.unwrap_or_default());
        let Traffic { shapes, needs, changes, .. } = traffic;
        // What came before the first writer that reads another site's rows was probably the loading of the tables.
        if !self.workload.has_remote_reads() && shapes.keys().any(|shape| !shape.remote_reads.is_empty()) {
            self.workload = Workload::default();
        }
        let Workload { shapes: all_shapes, candidates, changes: all_changes } = &mut self.workload;
        for (shape, count) in shapes.into_iter().take(LISTED_MAX) {
            self.evidence.note(&shape, count.into());
            if all_shapes.len() < 2 * LISTED_MAX || all_shapes.contains_key(&shape) {
                *all_shapes.entry(shape).or_default() += f64::from(count);
            }
        }
        for (pattern, needed) in needs.into_iter().take(LISTED_MAX) {
            if candidates.len() < LISTED_MAX || candidates.contains_key(&pattern) {
                let candidate = candidates.entry(pattern).or_insert_with(|| needed.clone());
                // Rounding leaves room for the next parameter, so that a candidate soon stops changing.
                if !candidate.covers(&needed) {
                    candidate.widen(&needed);
                    *candidate = candidate.rounded();
                }
            }
        }
        for (candidate, (changed, written)) in changes.into_iter().filter(|(_, (_, written))| *written > 0) {
            if all_changes.len() < 2 * LISTED_MAX || all_changes.contains_key(&candidate) {
                let (all_changed, all_written) = all_changes.entry(candidate).or_default();
                (*all_changed, *all_written) = (*all_changed + f64::from(changed), *all_written + f64::from(written));
            }
        }
    }

    /// A new choice, still to be dated, if there should be one. `period` is that of the tides.
    pub fn poll(
        &mut self,
        now: Moment,
        frontier: &Frontier,
        period: Duration,
        awaiting: &Awaiting,
    ) -> Option<LaneChoice> {
        if now < self.look_at {
            let current = self.steadiness.is_due(now).then(|| LaneChoice::clone(&frontier.choice))?;
            return Some(self.with_steady(now, current, frontier, awaiting)).filter(|it| *it != *frontier.choice);
        }
        self.look_at = now + self.context.tuning.clocks.choice_interval;
        self.since_switch = self.since_switch.saturating_add(1);
        self.period =
            if frontier.has_late_lane() { period.max(self.period - self.period / PERIOD_MEMORY) } else { period };
        let period = self.period;
        // A dropped table leaves at once, however little traffic there is. Reports may name it for a while yet.
        let mut current = LaneChoice::clone(&frontier.choice);
        Arc::make_mut(&mut current.late).retain(|&table, _| !frontier.is_dropped(table));
        Arc::make_mut(&mut current.candidates).retain(|&(table, _)| !frontier.is_dropped(table));
        self.workload.forget_tables(|table| frontier.is_dropped(table));
        let writers = self.workload.writers();
        let is_urgent = self.carries() && self.workload.has_remote_reads();
        if writers >= if is_urgent { WRITERS_MIN_TO_CARRY } else { WRITERS_MIN }
            && self.context.plan.settings.lane_policy() != LanePolicy::Off
        {
            if writers >= WRITERS_MIN && self.workload.has_remote_reads() && self.workload.is_measured() {
                current.is_measured = Some(true);
            }
            if let Some((late, candidates)) = self.look(&current, period, &awaiting.foresight) {
                (current.late, current.candidates) = (late.into(), candidates.into());
            }
        }
        let is_written = |table| self.workload.shapes.keys().any(|shape| shape.writes.contains(&table));
        awaiting.foresight.add_hidden(Arc::make_mut(&mut current.late), is_written);
        Arc::make_mut(&mut current.late).retain(|&table, _| !frontier.is_dropped(table));
        self.fade();
        current.stretch = Some(self.stretch.look(current.stretch())).filter(|&steps| steps > 0);
        current.sampled =
            Some(self.evidence.judge(&current, &awaiting.by_catalog)).filter(|verdicts| !verdicts.is_empty());
        let current = self.with_steady(now, current, frontier, awaiting);
        self.steadiness.fade();
        (current != *frontier.choice).then_some(current)
    }

    fn with_steady(&mut self, now: Moment, choice: LaneChoice, frontier: &Frontier, awaiting: &Awaiting) -> LaneChoice {
        let is_wanted = |table: TableId| awaiting.unawaited.contains(&table.layout) && !frontier.is_dropped(table);
        let steady = self.steadiness.judge(now, choice.steady.as_ref(), &awaiting.summaries, is_wanted);
        LaneChoice { steady, ..choice }
    }

    fn look(
        &mut self,
        current: &LaneChoice,
        period: Duration,
        foresight: &Foresight,
    ) -> Option<(LateTables, Vec<(TableId, Summary)>)> {
        let plan = &self.context.plan;
        // Without a backedge no write waits, so there is nothing to gain.
        let is_for_speed = plan.settings.lane_policy() == LanePolicy::Auto && !self.carries();
        if plan.longest_trip().is_zero() && is_for_speed && current.late.is_empty() {
            return None;
        }
        let turn = (self.context.longest_link + self.context.tuning.clocks.late_slack).as_secs_f64() * 1.3;
        let mut wanted = self.wanted(&current.late, Delays { period: period.as_secs_f64(), turn });
        // Until the samples show what is read, they say only where the tables belong of which the catalog says nothing.
        if let Some(late) = wanted.as_mut().filter(|_| current.is_measured.is_none()) {
            foresight.apply_to(late);
        }
        let is_confirmed = std::mem::replace(&mut self.proposed, wanted.clone()) == wanted;
        let late = wanted.filter(|late| is_confirmed && self.may_switch(&current.late, late));
        let late = late.unwrap_or_else(|| LateTables::clone(&current.late));
        let needed = self.workload.candidates.iter().map(|(&(table, _), summary)| (table, summary.clone()));
        let in_force = late.iter().filter_map(|(&table, summary)| Some((table, summary.clone()?)));
        let mut candidates: Vec<_> = needed.chain(in_force).collect();
        candidates.sort();
        candidates.dedup();
        let has_new_candidate = candidates.iter().any(|candidate| !current.candidates.contains(candidate));
        (late != *current.late || has_new_candidate).then_some((late, candidates))
    }

    /// The late tables that should replace `current`, if any should.
    fn wanted(&self, current: &LateTables, delays: Delays) -> Option<LateTables> {
        let workload = Some(&self.workload).filter(|workload| workload.is_measured())?;
        let mut best = workload.best_lanes(current, delays);
        while best.len() > LISTED_MAX {
            best.pop_first();
        }
        let [cost_best, cost_now, cost_one] = [&best, current, &LateTables::new()].map(|it| workload.cost(it, delays));
        let most = cost_one * if current.is_empty() { ON_BELOW } else { OFF_ABOVE };
        let pays = (cost_best < most || self.carries()) && !workload.slows_a_major_kind(&best, delays);
        if !pays && self.context.plan.settings.lane_policy() != LanePolicy::On {
            return (!current.is_empty()).then(LateTables::new);
        }
        (current.is_empty() || cost_best < cost_now - WORTH_MOVING * delays.period).then_some(best)
    }

    fn carries(&self) -> bool {
        self.context.plan.settings.outages == tidemark_base::OutagePolicy::Carry
    }

    /// Says whether `new` may replace `old` now, and notes that it does.
    fn may_switch(&mut self, old: &LateTables, new: &LateTables) -> bool {
        if old.is_empty() == new.is_empty() {
            return true;
        }
        if self.since_switch < self.dwell {
            return false;
        }
        self.dwell = if self.since_switch > DWELL.1 { DWELL.0 } else { (2 * self.dwell).min(DWELL.1) };
        self.since_switch = 0;
        true
    }

    fn fade(&mut self) {
        let kept = (REMEMBERED / self.workload.writers()).clamp(FADING, 1.0);
        let Workload { shapes, candidates, changes } = &mut self.workload;
        shapes.values_mut().for_each(|count| *count *= kept);
        shapes.retain(|_, count| *count > 0.01);
        changes.values_mut().for_each(|(changed, written)| (*changed, *written) = (*changed * kept, *written * kept));
        changes.retain(|_, (_, written)| *written > 0.01);
        let reads = || shapes.keys().flat_map(|shape| &shape.remote_reads);
        candidates
            .retain(|(table, pattern), _| reads().any(|it| it.table == *table && it.pattern.as_ref() == Some(pattern)));
    }
}
