//! The operator who changes the placement, at any moment and whatever else is going on.
//!
//! The cluster is founded with one of the mix's earlier plans. While faults are drawn, the operator asks one site or another
//! for any of the plans, and so begins changes, replaces them and undoes them. After the heal it asks for the mix's own plan
//! until that is in force, and the usual checks of a run's end then show that every copy is whole.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, NodeId, Placement, PlacementSpec, Plan, PlanSpec, SiteId, Span, Stage};
use tidemark_core::{Input, Role, Status, Store};

use crate::check::{Violation, ensure};
use crate::coverage::Path;
use crate::machine::Task;
use crate::simulation::{Event, Simulation};
use crate::workload::Workload;

#[derive(Default)]
pub(crate) struct Reshaping {
    /// Of the last change that the operator has asked for.
    pub number: u32,
    /// That of the last change to the plan from which a site is then retired.
    last_number: Option<u32>,
    /// The highest change and its stage that each site has been seen at.
    seen: BTreeMap<SiteId, (u32, Stage)>,
}

impl Reshaping {
    pub fn is_under_way(&self) -> bool {
        self.seen.values().any(|&(_, stage)| stage != Stage::Settled)
    }
}

impl Simulation {
    /// Asks the leader of `site`, if there is one, to change the placement to that of `plan`. Returns the change's number.
    pub fn change_plan(&mut self, site: SiteId, plan: &Plan) -> u32 {
        self.next_change_number();
        let spec = PlacementSpec { number: self.reshaping.number, ..plan.placement.spec().clone() };
        tracing::info!("{} is asked for {spec:?} with {:?}", self.placement().site_name(site), plan.settings);
        let plan = Arc::new(Plan { placement: Placement::new(spec), ..plan.clone() });
        self.history.settlements.note_plan(self.reshaping.number, plan.clone());
        if let Some(leader) = self.leader(site) {
            self.assign(leader, Duration::ZERO, Task::Input(Input::ChangePlan(plan)));
        }
        self.reshaping.number
    }

    /// The sites number some changes of a retirement themselves.
    pub(crate) fn next_change_number(&mut self) -> u32 {
        let decided = self.nodes().into_iter().filter_map(|node| Some(self.status(node)?.placement.last_decided));
        self.reshaping.number = decided.fold(self.reshaping.number, u32::max) + 1;
        self.reshaping.number
    }

    /// What the leader of `site` goes by.
    pub fn plan_in_force(&mut self, site: SiteId) -> Plan {
        Plan::clone(self.process(self.leader(site).expect("the site has a leader")).node.plan_in_force())
    }

    /// The number and stage of the last change that the leader of `site` has adopted a step of.
    pub fn stage_at(&self, site: SiteId) -> Option<(u32, Stage)> {
        self.status(self.leader(site)?)?.placement.change.map(|change| (change.number, change.stage))
    }

    /// The plan in the cluster file that `node` starts with. A site that is to join has the last plan. So may any node once
    /// its site has been founded, since an operator may hand out a new file at any time.
    pub(crate) fn file_for(&mut self, node: NodeId) -> Arc<Plan> {
        if let Some(later) = self.later_file_for(node) {
            return later;
        }
        let Some(first) = self.mix.earlier_plans.first().filter(|it| it.placement.has_site(node.site)).cloned() else {
            return self.mix.plan.clone();
        };
        let is_founded = self.history.acknowledged.contains_key(&node.site);
        if is_founded && self.dice.chance(0.3) { self.mix.plan.clone() } else { first }
    }

    pub(crate) fn draw_change(&mut self) {
        if self.mix.change_gap_max.is_zero() || self.has_retirement_begun() {
            return;
        }
        let gap = self.dice.up_to(self.mix.change_gap_max);
        self.schedule(gap, Event::DrawChange);
        if self.mix.departure.as_ref().is_some_and(|departure| self.now >= departure.at && departure.amid.is_none()) {
            let number = self.reshaping.last_number;
            if !self.reshaping.seen.values().any(|seen| Some(seen.0) == number) {
                let (plan, site) = (self.mix.plan.clone(), self.draw_site());
                self.reshaping.last_number = Some(self.change_plan(site, &plan));
            }
        } else if !self.reshaping.is_under_way() || self.dice.chance(0.15) {
            let plans = Vec::from_iter([&self.mix.plan].into_iter().chain(&self.mix.earlier_plans).cloned());
            let (plan, site) = (self.dice.pick(&plans), self.draw_site());
            self.change_plan(site, &plan);
        }
    }

    /// Whether every site has settled on the mix's own plan, and no other change can still be on its way.
    pub(crate) fn has_reshaping_ended(&self) -> bool {
        let end = self.reshaping.last_number.map(|number| (number, Stage::Settled));
        self.mix.earlier_plans.is_empty()
            || end.is_some() && self.placement().sites().all(|site| self.stage_at(site) == end)
    }

    /// Records and counts the stages that sites reach, and now and then has a fault meet a node that has just reached one.
    pub(crate) fn watch_change(&mut self, node: NodeId, status: &Status) {
        let view = self.machine(node).process.as_ref().and_then(|process| process.view.as_ref());
        let view_number = view.map(|view| view.plan().placement.spec().number);
        self.history.settlements.note_status(self.now, node, status, view_number);
        let Some(change) = &status.placement.change else { return };
        let (now, before) = ((change.number, change.stage), self.reshaping.seen.get(&node.site).copied());
        if before == Some(now) || status.role != Role::Leader {
            return;
        }
        self.reshaping.seen.insert(node.site, now);
        if let Some((number, stage)) = before.filter(|_| !self.is_healed) {
            let is_same = number == change.number;
            self.coverage.reach_if(is_same && change.stage == Stage::Settled, Path::PlacementChanged);
            self.coverage.reach_if(is_same && change.stage < stage, Path::ChangeFellBack);
            let is_cut_short = !is_same && stage < Stage::Switch;
            self.coverage.reach_if(is_cut_short && change.stage == Stage::Settled, Path::ChangeUndone);
            self.coverage.reach_if(is_cut_short && change.stage != Stage::Settled, Path::ChangeReplaced);
            let is_new_site = !self.mix.earlier_plans.first().is_none_or(|it| it.placement.has_site(node.site));
            self.coverage.reach_if(is_new_site && status.serving, Path::SiteJoined);
            self.coverage.reach_if(change.rows_filled > 0, Path::CopyFilled);
            if self.dice.chance(0.15) {
                self.tempt_fate(node);
            }
        }
    }

    /// Runs until every node goes by the mix's own plan, and has no rows that it should not.
    pub(crate) fn finish_reshaping(&mut self) -> Result<(), Violation> {
        if self.mix.earlier_plans.is_empty() {
            return Ok(());
        }
        let (plan, mut asked) = (self.mix.plan.clone(), None);
        self.eventually(|simulation| {
            let is_done = |node: &NodeId| {
                let process = simulation.machine(*node).process.as_ref();
                let status = simulation.status(*node).map(|status| status.placement);
                process.is_some_and(|it| PlanSpec::of(it.node.plan()).is_same_as(&PlanSpec::of(&plan)))
                    && status
                        .and_then(|it| it.change)
                        .is_some_and(|it| Some(it.number) == asked && it.stage == Stage::Settled)
            };
            let Some(behind) = simulation.nodes().into_iter().find(|node| !is_done(node)) else { return Ok(None) };
            let is_begun = |site| simulation.stage_at(site).is_some_and(|(number, _)| Some(number) == asked);
            if !simulation.placement().sites().any(is_begun) {
                let site = simulation.draw_site();
                asked = Some(simulation.change_plan(site, &plan));
                simulation.run_for(Duration::from_secs(1))?;
            }
            let leaders = simulation.placement().sites().filter_map(|site| simulation.status(simulation.leader(site)?));
            let stages: Vec<_> = leaders.map(|status| (status.node, status.placement)).collect();
            Ok(Some(format!("{} does not go by the last plan: {stages:?}", simulation.name(behind))))
        })?;
        self.reshaping.last_number = asked;
        self.workload.holdings = Workload::new(&[self.placement()]).holdings;
        Ok(())
    }

    pub(crate) fn check_dropped_copies_are_gone(&self) -> Result<(), Violation> {
        let all = Span { start: Fragment::SCHEMA.span().start, end: vec![u8::MAX; Fragment::BYTES].into() };
        for node in self.nodes().into_iter().filter(|_| self.mix.plans().count() > 1) {
            let mut stray = None;
            let visited = self.machine(node).disk.store.versions(&all, &mut |key, _| {
                let fragment = Fragment::of(key);
                let is_held = self.placement().holding(node.site, fragment).is_some();
                stray = Some(fragment).filter(|_| !is_held && fragment.table.layout >= LayoutId::PRIVATE);
                if stray.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            visited.expect("memory does not fail");
            ensure!(stray.is_none(), Ownership, "{} still has rows of {stray:?}", self.name(node));
        }
        Ok(())
    }
}
