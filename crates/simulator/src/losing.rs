//! The loss of a site while a change of placement is under way, and the operator who then does as `tidemark retire` does.
//!
//! Nobody knows beforehand which plan will be in force, or whether a site that was joining will be among the survivors. So the
//! operator goes by the leader that has got furthest, and changes to the run's last plan only when the retirement is over.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, NodeId, OwnerId, Placement, PlacementSpec, Plan, SiteId, Stage};
use tidemark_core::{Input, PlacementStatus, Remains, Status};
use tidemark_plan::{Retirement, RetirementStep};

use crate::coverage::Path;
use crate::machine::Task;
use crate::retiring::Departure;
use crate::simulation::Simulation;

/// This long before the heal, any stage will do.
const LAST_CHANCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(crate) struct SuddenLoss {
    /// The placement in which the stream ends are agreed.
    gathered: Option<Placement>,
    /// The operator runs the command again, but not at once.
    rests_until: Duration,
}

impl SuddenLoss {
    /// Whether what `site` has been sent of `key` must be kept. A copy whose adding was undone, or that had been dropped, may have
    /// had more than any holder. That is lost, and the replay shows if anybody had read it. If no copy is left, all that was ever sent
    /// may have been read, even at a site whose stream has ended in the middle of a later reseed, and so not `is_clean`.
    pub fn counts(&self, site: SiteId, is_clean: bool, key: &[u8]) -> bool {
        let (Some(placement), fragment) = (&self.gathered, Fragment::of(key)) else { return is_clean };
        let left = placement.spec().loss.as_ref().and_then(|loss| loss.leftovers.get(&self.key_of(fragment)));
        let has_copy = |it| placement.held_before_loss(it, fragment) || left.is_some_and(|left| left.contains(&it));
        is_clean && has_copy(site) || !placement.sites().any(has_copy)
    }

    /// The survivors that held `fragment` in the plan that was in force, and so were sent all writes to it.
    pub fn holders(&self, fragment: Fragment) -> impl Iterator<Item = SiteId> {
        self.gathered.iter().flat_map(move |it| it.sites().filter(move |&site| it.held_before_loss(site, fragment)))
    }

    /// Whether the site had ceased to write `fragment`. It did so only once the holders had all its writes.
    pub fn had_left(&self, fragment: Fragment) -> bool {
        fragment.table.layout >= LayoutId::PRIVATE && self.gathered.iter().any(|it| !it.is_left_by_lost_site(fragment))
    }

    /// That under which the loss lists `fragment`, whose table the plan in force need not name.
    pub fn key_of(&self, Fragment { table, owner }: Fragment) -> (LayoutId, OwnerId) {
        let is_known = self.gathered.as_ref().is_none_or(|placement| {
            let is_left = placement.spec().loss.iter().any(|loss| loss.leftovers.contains_key(&(table.layout, owner)));
            is_left || table.layout <= LayoutId::PRIVATE || placement.layout_name(table.layout).is_some()
        });
        (if is_known { table.layout } else { table.layout.unless_named() }, owner)
    }
}

type Leaders = Vec<(NodeId, Status)>;

impl Simulation {
    /// The stage at which a site has yet to be lost. If the heal comes first, it is lost once the changes have ended.
    pub(crate) fn awaited_stage(&self) -> Option<Stage> {
        let may_change = !self.mix.earlier_plans.is_empty();
        self.mix.departure.as_ref()?.amid.filter(|_| may_change && !self.has_retirement_begun())
    }

    /// Its links to some sites often fail first, so that its stream gets further at one survivor than at another.
    pub(crate) fn lose_site_at(&mut self, stage: Stage) {
        let site = self.mix.departure.as_ref().expect("the mix has one").site;
        let stages = Vec::from_iter(self.placement().sites().filter_map(|site| Some(self.stage_at(site)?.1)));
        let furthest = stages.iter().copied().filter(|&stage| stage != Stage::Settled).max();
        let is_founded = self.mix.earlier_plans[0].placement.sites().all(|site| self.has_served(site));
        let is_due = stages.contains(&stage) || self.now + LAST_CHANCE >= self.mix.length;
        if self.retiring.doomed_at.is_none() && (furthest.is_some() || self.is_healed) && is_founded && is_due {
            let others = Vec::from_iter(self.placement().sites().filter(|&other| other != site));
            let (deaf, longest) =
                (self.dice.some(&others, if self.is_healed { 0.0 } else { 0.4 }), self.dice.pick(&[0, 300, 1500]));
            tracing::info!("{} is no longer heard at {deaf:?}", self.placement().site_name(site));
            let (from, to) = (self.members_of(&[site]), self.members_of(&deaf));
            self.network.cuts.cut(&from, &to, self.now);
            self.retiring.doomed_at = Some(self.now + self.dice.millis(0..=longest));
        }
        if self.retiring.doomed_at.is_none_or(|at| self.now < at) {
            return;
        }
        tracing::info!("{} is lost, with the sites at {stages:?}", self.placement().site_name(site));
        let rests_until = self.now + self.dice.millis(0..=3000);
        (self.network.lost, self.retiring.sudden) = (Some(site), Some(SuddenLoss { gathered: None, rests_until }));
        match furthest {
            Some(Stage::Switch) => self.coverage.reach(Path::LostAtSwitch),
            Some(Stage::Fence) => self.coverage.reach(Path::LostAtFence),
            other => self.coverage.reach_if(other.is_some(), Path::LostBeforeFence),
        }
    }

    /// Asks for the next change, if it is due. Returns whether no change is left, other than one that may not be asked for.
    pub(crate) fn pursue_sudden_loss(&mut self, may_accept: bool) -> bool {
        let Departure { retirement, site: lost, .. } = self.mix.departure.clone().expect("the mix has one");
        let Some((in_force, survivors, remains)) = self.standing_without(lost) else { return false };
        let furthest = &survivors.iter().max_by_key(|(_, it)| progress(&it.placement)).expect("some serve").1.placement;
        let is_at_rest = progress(furthest).is_none_or(|(_, stage)| stage == Stage::Settled)
            && survivors.iter().all(|(_, it)| it.serving && progress(&it.placement) == progress(furthest));
        if let Some(loss) = in_force.placement.spec().loss.as_ref().filter(|loss| loss.ends.is_some()) {
            self.coverage.reach_if(self.retiring.loss.is_none() && !loss.leftovers.is_empty(), Path::LeftoverKept);
            self.retiring.loss = Some(loss.clone());
            self.sudden_loss().gathered = Some(in_force.placement.clone());
        }
        let step = retirement.next_step(&in_force, true);
        let Some(step) = step.filter(|&step| may_accept || step != RetirementStep::Accept) else { return is_at_rest };
        let rests_until = self.sudden_loss().rests_until;
        if self.now < rests_until || step != RetirementStep::Seal && !is_at_rest {
            return false;
        }
        self.sudden_loss().rests_until = self.now + self.dice.millis(100..=3000);
        self.retiring.number += 1;
        self.retiring.first_asked_at.get_or_insert(self.now);
        let number = self.reshaping.number + self.retiring.number;

        // The command has the operator undo a change that is before the fence, but one may also fall back after it has looked.
        let undoes = progress(furthest).is_some_and(|(_, stage)| stage < Stage::Fence) && self.dice.chance(0.7);
        let plan = if undoes {
            let placement = Placement::new(PlacementSpec { number, ..in_force.placement.spec().clone() });
            Plan { placement, ..in_force }
        } else {
            let last = match step {
                RetirementStep::Seal => retirement.last.clone(),
                _ => in_force.clone(),
            };
            Retirement { last, ..retirement }.plan_amid_change(step, &in_force, remains.ends, remains.dropped, number)
        };
        let is_coordinator = |leader: NodeId| {
            furthest.change.as_ref().is_some_and(|it| it.coordinator == self.placement().site_name(leader.site))
        };
        let is_outdated = |it: &Status| progress(&it.placement).map(|it| it.0) < progress(furthest).map(|it| it.0);
        let serving = survivors.iter().filter(|(_, status)| status.serving);
        let leader =
            serving.min_by_key(|(it, status)| (!is_coordinator(*it), is_outdated(status))).expect("some serve").0;
        let what = if undoes { "an undoing".into() } else { format!("{step:?} {:?}", plan.placement.spec().loss) };
        tracing::info!("{} is asked for change {number}: {what}", self.name(leader));
        if step == RetirementStep::Gather && self.mix.has_sql {
            self.note_gathering(&plan, &Vec::from_iter(survivors.iter().map(|&(leader, _)| leader)));
        }
        let plan = Arc::new(plan);
        self.retiring.plans.push(plan.clone());
        self.assign(leader, Duration::ZERO, Task::Input(Input::ChangePlan(plan)));
        if !self.is_healed && self.dice.chance(0.15) {
            self.tempt_fate(leader);
        }
        false
    }

    /// The plan in force by the word of the leader that has got furthest, and the leaders of all its other sites, if each has one.
    fn standing_without(&self, lost: SiteId) -> Option<(Plan, Leaders, Remains)> {
        let leaders = self.placement().sites().filter(|&site| site != lost).filter_map(|site| self.leader(site));
        let mut leaders = Vec::from_iter(leaders.filter_map(|leader| Some((leader, self.status(leader)?))));
        let (leader, status) =
            leaders.iter().filter(|(_, it)| it.serving).max_by_key(|(_, it)| progress(&it.placement))?;
        let in_force = Plan::clone(self.machine(*leader).process.as_ref()?.node.plan_in_force());
        let (placement, number) = (&in_force.placement, status.placement.number);
        leaders.retain(|(leader, _)| placement.has_site(leader.site));
        let leader_of = |site| leaders.iter().find(|(leader, _)| leader.site == site).map(|(_, status)| status);
        let remains = Remains::of(self.placement().site_name(lost), placement, leader_of).ok()?;
        (placement.spec().number == number).then_some((in_force, leaders, remains))
    }

    fn sudden_loss(&mut self) -> &mut SuddenLoss {
        self.retiring.sudden.as_mut().expect("a site has been lost during a change")
    }
}

fn progress(status: &PlacementStatus) -> Option<(u32, Stage)> {
    status.change.as_ref().map(|change| (change.number, change.stage))
}
