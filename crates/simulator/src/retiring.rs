//! The operator who retires a site, at any moment and whatever else is going on.
//!
//! A site that is "lost" here is only cut off for good, and goes on selling, which is the harder case. Now and then it is not
//! even that, as if the operator were mistaken. What it commits counts only as far as it has reached some survivor's store.
//! When the retirement is over, the site's machines are taken away, and the usual checks of a run's end judge the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{
    Fragment, LayoutId, Loss, NodeId, OwnerId, Placement, PlacementSpec, Plan, Position, Retirement, RetirementRequest,
    RetirementStep, SiteId, Stage,
};
use tidemark_core::{Batch, Input, Outcome, Status};

use crate::check::{Violation, ensure};
use crate::coverage::Path;
use crate::fault::Fault;
use crate::losing::SuddenLoss;
use crate::machine::Task;
use crate::program::{Observation, Op, Place};
use crate::simulation::{Event, Simulation};

/// What a mix says of its retirement.
#[derive(Clone, Debug)]
pub(crate) struct Departure {
    pub retirement: Retirement,
    pub site: SiteId,
    pub heir: SiteId,
    pub first: Arc<Plan>,
    pub last: Arc<Plan>,
    pub is_lost: bool,
    pub at: Duration,
    /// The stage of a change of placement at which it is to be lost. Otherwise it stays until the changes have ended.
    pub amid: Option<Stage>,
}

#[derive(Default)]
pub(crate) struct Retiring {
    /// How many requests the operator has made.
    pub number: u32,
    /// The operator runs the command again, but not at once.
    pub rests_until: Duration,
    /// When its first step was asked for.
    pub first_asked_at: Option<Duration>,
    /// By survivor and key: the last version that has been written to its store, of the lost site's or from before its removal.
    newest: BTreeMap<(SiteId, Bytes), Position>,
    /// By survivor and fragment: the same for each lane, of the lost site's own writes.
    last_in_lane: BTreeMap<(SiteId, Fragment), [Position; 2]>,
    /// By site and key: the lost site's last write from while that site had no copy, and none was being added.
    before_copy: BTreeMap<(SiteId, Bytes), Position>,
    /// Those of them after which the site was given a copy, and the last placement that has been looked at for that.
    before_fill: (BTreeMap<(SiteId, Bytes), Position>, u32),
    /// Once the stream ends have been agreed.
    pub loss: Option<Loss>,
    /// When it is to be lost, once the change of placement has got far enough.
    pub doomed_at: Option<Duration>,
    /// If the site has been lost during a change of placement.
    pub sudden: Option<SuddenLoss>,
    /// The plans of its changes, as far as any survivor has been seen to take them.
    pub plans: Vec<Arc<Plan>>,
    /// Each site whose retirement has been asked for, and its heir.
    pub heirs: BTreeSet<(String, String)>,
}

/// Which writes of a lost site must still be there, as the survivors' disks tell it.
pub(crate) struct Remains {
    pub site: SiteId,
    pub loss: Loss,
    /// The survivors had not given the site up before this.
    pub given_up_at: Duration,
    sudden: Option<SuddenLoss>,
    newest: BTreeMap<Bytes, Position>,
    /// The same for all the survivors' copies, also those that were dropped before the loss.
    newest_ever: BTreeMap<Bytes, Position>,
    /// After a sudden loss: how far each lane has been seen to get at each holder.
    streams: BTreeMap<SiteId, [Position; 2]>,
}

impl Remains {
    /// Every write reads its key, so whoever wrote a later version had this one. A reseed may have left it out for that reason.
    pub fn has(&self, write: &Observation, position: Position) -> bool {
        let (Observation::Put { key, .. } | Observation::Deleted { key }) = write else { return false };
        self.has_version(key, position)
    }

    /// A new copy is not sent a row that was deleted long before, but its feed and its versions count those writes.
    pub fn has_version(&self, key: &[u8], position: Position) -> bool {
        let fragment = Fragment::of(key);
        let has_passed = |site| self.streams.get(&site).is_some_and(|last| position <= last[position.lane() as usize]);
        self.newest.get(key).is_some_and(|&newest| position <= newest)
            || self.sudden.iter().any(|it| it.had_left(fragment) || it.holders(fragment).any(has_passed))
    }

    /// Whether a survivor could ever have read this version, even if only in a copy that it has dropped since.
    pub fn was_ever_copied(&self, key: &[u8], position: Position) -> bool {
        self.newest_ever.get(key).is_some_and(|&newest| position <= newest)
    }

    /// Whether the copy that was kept has part of a reseed. Its rows are from no one moment, so there is no model of them.
    pub fn is_ragged(&self, fragment: Fragment) -> bool {
        let source = self.loss.source(self.key_of(fragment));
        source.zip(self.loss.ends.as_ref()).is_some_and(|(source, ends)| !ends[&source].is_clean)
    }

    /// Whether no copy was left of rows that an earlier placement may have had at a survivor.
    pub fn may_have_vanished(&self, fragment: Fragment) -> bool {
        let key = self.key_of(fragment);
        self.sudden.is_some() && self.loss.holders.contains_key(&key) && self.loss.source(key).is_none()
    }

    fn key_of(&self, fragment: Fragment) -> (LayoutId, OwnerId) {
        self.sudden.as_ref().map_or((fragment.table.layout, fragment.owner), |sudden| sudden.key_of(fragment))
    }
}

impl Simulation {
    pub(crate) fn note_stored_versions(&mut self, node: NodeId, batch: &Batch) {
        if self.mix.has_sql && self.mix.departure.as_ref().is_some_and(|it| it.is_lost && it.site == node.site) {
            self.note_writes_of_lost_site(batch);
        }
        self.note_writes_before_copies(node, batch);
        let Some(departure) = self.mix.departure.as_ref().filter(|it| it.is_lost && it.site != node.site) else {
            return;
        };
        let Some(placement) = self.machine(node).process.as_ref().map(|process| process.node.plan().clone()) else {
            return;
        };
        for (key, version) in &batch.versions {
            let is_of_lost = placement.placement.is_committer(departure.site, version.position);
            // After the removal they come from other survivors' copies, and say nothing of the stream here.
            if is_of_lost && placement.placement.has_site(departure.site) {
                let lanes = self.retiring.last_in_lane.entry((node.site, Fragment::of(key))).or_default();
                let last = &mut lanes[version.position.lane() as usize];
                *last = version.position.max(*last);
            }
            if is_of_lost || placement.placement.has_site(departure.site) {
                let newest = self.retiring.newest.entry((node.site, Bytes::copy_from_slice(key))).or_default();
                *newest = version.position.max(*newest);
            }
        }
    }

    /// A site that later becomes a holder is filled after these writes, so it must reflect them even if it is sent no trace of them.
    fn note_writes_before_copies(&mut self, node: NodeId, batch: &Batch) {
        let is_doomed = self.mix.departure.as_ref().is_some_and(|it| it.is_lost && it.site == node.site);
        let Some(process) = self.machine(node).process.as_ref().filter(|_| is_doomed) else { return };
        let plan = process.node.plan().clone();
        let (placement, sites) = (&plan.placement, Vec::from_iter(self.placement().sites()));
        if !placement.has_site(node.site) {
            return;
        }
        let Retiring { before_copy, before_fill: (before_fill, number), .. } = &mut self.retiring;
        if placement.spec().number > *number {
            *number = placement.spec().number;
            let is_fed = |(site, key): &(SiteId, Bytes)| {
                placement.holding(node.site, Fragment::of(key)).is_some_and(|it| it.audience.contains(site))
            };
            before_fill.extend(before_copy.clone().into_iter().filter(|(it, _)| is_fed(it)));
        }
        if batch.versions.is_empty() {
            return;
        }
        // The survivors may never follow it to the switch, and would then keep the copies that it has ceased to feed.
        if self.status(node).is_none_or(|it| it.placement.change.is_some_and(|change| change.stage == Stage::Switch)) {
            return;
        }
        for (key, version) in batch.versions.iter().filter(|(_, it)| placement.is_committer(node.site, it.position)) {
            let holding = placement.holding(node.site, Fragment::of(key)).filter(|it| it.mode.is_writable());
            for &site in sites.iter().filter(|site| holding.is_some_and(|it| !it.audience.contains(site))) {
                let last = self.retiring.before_copy.entry((site, Bytes::copy_from_slice(key))).or_default();
                *last = version.position.max(*last);
            }
        }
    }

    pub(crate) fn remains(&self) -> Option<Remains> {
        let (loss, mut newest) = (self.retiring.loss.clone()?, BTreeMap::<_, Position>::new());
        let is_clean = |site| loss.ends.as_ref().is_some_and(|ends| ends.get(&site).is_none_or(|end| end.is_clean));
        // A copy whose adding was undone has never been read, and may have been sent more than any holder.
        let was_undone = |site, key: &[u8]| {
            let holds = |it: SiteId| {
                let mut departure = self.mix.departure.iter();
                it != loss.site && departure.any(|at| at.first.placement.holding(it, Fragment::of(key)).is_some())
            };
            let is_row = Fragment::of(key).table.layout >= LayoutId::PRIVATE;
            is_row && !self.mix.earlier_plans.is_empty() && !holds(site) && self.placement().sites().any(holds)
        };
        let counts = |site, key| match &self.retiring.sudden {
            Some(sudden) => sudden.counts(site, is_clean(site), key),
            None => is_clean(site) && !was_undone(site, key),
        };
        let holds = |site, key| {
            self.retiring.sudden.iter().any(|it| it.holders(Fragment::of(key)).any(|holder| holder == site))
        };
        let stored = self.retiring.newest.iter().filter(|((site, key), _)| counts(*site, key));
        let filled = self.retiring.before_copy.iter().filter(|((site, key), _)| is_clean(*site) && holds(*site, key));
        // A copy that was being dropped has those from before its fill, but not those from after it ceased to be fed.
        let is_left = |site, key| self.retiring.sudden.iter().any(|it| it.has_leftover(site, Fragment::of(key)));
        let left = self.retiring.before_fill.0.iter().filter(|((site, key), _)| is_clean(*site) && is_left(*site, key));
        for ((_, key), &position) in stored.chain(filled).chain(left) {
            let newest = newest.entry(key.clone()).or_default();
            *newest = position.max(*newest);
        }
        let (sudden, mut streams) = (self.retiring.sudden.clone(), BTreeMap::<_, [Position; 2]>::new());
        for (&(site, fragment), lanes) in &self.retiring.last_in_lane {
            if is_clean(site) && sudden.iter().any(|it| it.holders(fragment).any(|holder| holder == site)) {
                let last = streams.entry(site).or_default();
                *last = [0, 1].map(|lane| lanes[lane].max(last[lane]));
            }
        }
        let given_up_at = self.retiring.first_asked_at.unwrap_or(Duration::MAX);
        let mut newest_ever = BTreeMap::<_, Position>::new();
        for ((_, key), &position) in &self.retiring.newest {
            let newest = newest_ever.entry(key.clone()).or_default();
            *newest = position.max(*newest);
        }
        Some(Remains { site: loss.site, loss, given_up_at, sudden, newest, newest_ever, streams })
    }

    /// A lost site's clock may have gone anywhere since, so its commits do not count.
    pub(crate) fn last_surviving_commit(&self) -> Position {
        let lost = self.retiring.loss.as_ref().map(|loss| loss.site);
        let kept = self.history.receipts.iter().filter(|(id, _)| Some(self.history.submissions[id].node.site) != lost);
        kept.map(|(_, receipt)| receipt.position).max().unwrap_or(Position::MIN)
    }

    /// Whether the run has a loss that it never got to judge.
    pub(crate) fn has_open_loss(&self) -> bool {
        self.mix.departure.as_ref().is_some_and(|it| it.is_lost) && self.retiring.loss.is_none()
    }

    pub(crate) fn has_retirement_begun(&self) -> bool {
        self.retiring.number > 0 || self.network.lost.is_some()
    }

    /// The cluster file without the site may be handed out as soon as its retirement has begun.
    pub(crate) fn later_file_for(&mut self, node: NodeId) -> Option<Arc<Plan>> {
        let departure = self.mix.departure.as_ref().filter(|it| it.site != node.site && self.retiring.number > 0)?;
        let is_founded = self.history.acknowledged.contains_key(&node.site);
        (is_founded && self.dice.chance(0.3)).then(|| departure.last.clone())
    }

    pub(crate) fn draw_retirement(&mut self) {
        let gap = self.dice.millis(if self.awaited_stage().is_some() { 1..=40 } else { 50..=600 });
        self.schedule(gap, Event::DrawRetirement);
        let may_accept = self.dice.chance(0.3);
        self.pursue_retirement(may_accept);
    }

    pub(crate) fn finish_retiring(&mut self) -> Result<(), Violation> {
        let Some(departure) = self.mix.departure.clone() else { return Ok(()) };
        let pursue = |simulation: &mut Self, may_accept| {
            simulation.eventually(|simulation| {
                let is_over = simulation.pursue_retirement(may_accept);
                let standing = |site| Some((site, simulation.status(simulation.leader(site)?)?.placement));
                let standings = || Vec::from_iter(departure.last.placement.sites().map(standing));
                Ok((!is_over).then(|| format!("the retirement has not ended: {:?}", standings())))
            })
        };
        pursue(self, false)?;
        if !self.mix.has_sql && self.retiring.sudden.is_none() {
            self.check_unaccepted_rows_are_refused()?;
        }
        pursue(self, true)?;
        self.coverage.reach(if departure.is_lost { Path::LostSiteRetired } else { Path::SiteHandedOver });
        // The receipts of its large updates are seen only once those are installed.
        self.run_for(Duration::from_secs(2))?;
        let nodes: Vec<_> = self.placement().nodes(departure.site).collect();
        let serving = |it: &Self, node| it.status(node).filter(|status| status.serving && !departure.is_lost);
        for &node in &nodes {
            // One that still needs a snapshot cannot know yet. Its reads are judged like those of any node that trails.
            let is_excused = serving(self, node).is_none_or(|status| status.storage.rebuilding);
            ensure!(is_excused, Ownership, "{} serves after its retirement", self.name(node));
        }
        self.eventually(|simulation| {
            let status = nodes.iter().find_map(|&node| serving(simulation, node));
            Ok(status.map(|status| format!("{} serves after its retirement", status.node)))
        })?;
        nodes.iter().try_for_each(|&node| self.inject(Fault::Crash(node)))?;
        self.take_away(departure.site, departure.last);
        if self.retiring.sudden.is_none() {
            return Ok(());
        }
        // The retirement has gone on from whichever plan was in force.
        self.finish_reshaping()
    }

    /// Asks for the next change, if it is due. Returns whether no change is left, other than one that may not be asked for.
    fn pursue_retirement(&mut self, may_accept: bool) -> bool {
        if let Some(stage) = self.awaited_stage() {
            self.lose_site_at(stage);
            return false;
        }
        let Departure { retirement, site, heir, is_lost, .. } = self.mix.departure.clone().expect("the mix has one");
        // The site must have been founded, since the others would otherwise wait for it to confirm that they are new.
        let is_founded = || self.placement().sites().all(|site| self.has_served(site));
        if !(self.has_retirement_begun() || is_founded() && self.has_reshaping_ended()) {
            return false;
        }
        if is_lost && !self.has_retirement_begun() && self.dice.chance(0.8) {
            tracing::info!("{} is lost", self.placement().site_name(site));
            self.network.lost = Some(site);
            return false;
        }
        let Some((in_force, leaders)) = self.standing_without(site) else { return false };
        let is_at_rest = leaders.iter().all(|(_, it)| it.serving && progress(it) == progress(&leaders[0].1))
            && progress(&leaders[0].1).is_none_or(|(_, stage)| stage == Stage::Settled)
            && leaders.iter().all(|(_, it)| it.placement.last_decided <= it.placement.number);
        self.note_progress_of_retirement(&in_force, &leaders);
        let is_sudden = self.retiring.sudden.is_some();
        let tries_to_hand_over =
            self.network.lost.is_some() && self.retiring.number == 0 && !is_sudden && self.dice.chance(0.2);
        let step = retirement.next_step(&in_force, is_lost && !tries_to_hand_over);
        let Some(step) = step.filter(|&step| may_accept || step != RetirementStep::Accept) else { return is_at_rest };
        let is_impatient = !self.is_healed && !self.mix.has_sql && self.dice.chance(0.05);
        if self.now < self.retiring.rests_until || step != RetirementStep::Seal && !is_at_rest && !is_impatient {
            return false;
        }
        // The SQL clients' checker dates the gathering by the heir's view, which a new leader may not have yet.
        let lacks_view = leaders.iter().any(|&(it, _)| it.site == heir && !self.has_view(it));
        if step == RetirementStep::Gather && self.mix.has_sql && lacks_view {
            return false;
        }
        self.retiring.rests_until = self.now + self.dice.millis(100..=3000);
        self.retiring.number += 1;
        self.retiring.first_asked_at.get_or_insert(self.now);
        // Only a majority can undo a change, so the operator does not wait for that.
        let furthest = leaders.iter().filter_map(|(_, it)| progress(it)).max();
        let may_undo = is_sudden && self.retiring.number == 1 && furthest.is_some_and(|it| it.1 < Stage::Fence);
        if may_undo && self.dice.chance(0.7) {
            let (leader, _) = leaders.iter().find(|(_, it)| it.serving).expect("the furthest serves");
            self.change_plan(leader.site, &in_force);
            return false;
        }
        // The SQL clients' checker must see the stores before the gathering, so that waits as it does for a backup.
        if step == RetirementStep::Gather && self.mix.has_sql {
            let survivors =
                leaders.iter().map(|(it, status)| (it.site, status.placement.survivor(&in_force.placement)));
            let remains = tidemark_base::Remains { survivors: survivors.collect(), ..Default::default() };
            let plan = retirement.plan_after(step, &in_force, &remains, 0);
            self.note_gathering(&plan, &Vec::from_iter(leaders.iter().map(|(leader, _)| *leader)));
        }
        let has_sequel = !(self.mix.has_sql && step == RetirementStep::Seal) && self.dice.chance(0.7);
        let leader = self.dice.pick(&Vec::from_iter(leaders.iter().filter(|(_, it)| it.serving).map(|(it, _)| *it)));
        let last = if is_sudden { in_force } else { retirement.last };
        self.retire(leader.site, &Retirement { last, ..retirement }, step, has_sequel);
        if self.dice.chance(0.15) && !self.is_healed {
            self.tempt_fate(leader);
        }
        false
    }

    /// Asks the leader of `site`, if there is one, for a step of a retirement. Returns the change's number.
    pub fn retire(&mut self, site: SiteId, retirement: &Retirement, step: RetirementStep, has_sequel: bool) -> u32 {
        let (number, mut retirement) = (self.next_change_number(), retirement.clone());
        tracing::info!(
            "{} is asked for change {number}: {step:?} of {:?}",
            self.placement().site_name(site),
            retirement.heirs
        );
        self.retiring.heirs.extend(retirement.heirs.iter().map(|(site, heir)| (site.clone(), heir.clone())));
        let spec = PlacementSpec { number, ..retirement.last.placement.spec().clone() };
        retirement.last.placement = Placement::new(spec);
        if let Some(leader) = self.leader(site) {
            let request = Arc::new(RetirementRequest { retirement, step, has_sequel, warrants: None });
            self.assign(leader, Duration::ZERO, Task::Input(Input::Retire(request)));
        }
        number
    }

    /// The plan in force by the word of the leader that has got furthest, and the leaders of all its other sites, if each has one.
    fn standing_without(&self, lost: SiteId) -> Option<(Plan, Vec<(NodeId, Status)>)> {
        let leaders = self.placement().sites().filter(|&site| site != lost).filter_map(|site| self.leader(site));
        let mut leaders = Vec::from_iter(leaders.filter_map(|leader| Some((leader, self.status(leader)?))));
        let (leader, status) = leaders.iter().filter(|(_, it)| it.serving).max_by_key(|(_, it)| progress(it))?;
        let (in_force, number) =
            (self.machine(*leader).process.as_ref()?.node.plan_in_force(), status.placement.number);
        let placement = &in_force.placement;
        leaders.retain(|(leader, _)| placement.has_site(leader.site));
        let is_complete = leaders.len() == placement.sites().filter(|&site| site != lost).count();
        (is_complete && placement.spec().number == number).then(|| (Plan::clone(in_force), leaders))
    }

    /// Keeps what the checks need to know of the changes that the sites have made.
    fn note_progress_of_retirement(&mut self, in_force: &Plan, leaders: &[(NodeId, Status)]) {
        for (leader, status) in leaders {
            let known = self.retiring.plans.last().map_or(0, |plan| plan.placement.spec().number);
            for number in known + 1..=progress(status).map_or(0, |(number, _)| number) {
                let plans = self.process(*leader).node.plans_numbered(number).unwrap_or_default();
                let plans = plans.into_iter().filter(|it| !it.placement.heirs.is_empty());
                self.retiring.plans.extend(plans.map(|it| Arc::new(it.to_plan())));
            }
        }
        // The acceptance may follow at once, between two looks.
        let last = self.retiring.plans.iter().rfind(|it| it.placement.spec().loss.is_some()).cloned();
        let in_force = last.as_deref().filter(|_| in_force.placement.spec().loss.is_none()).unwrap_or(in_force);
        if let Some(loss) = in_force.placement.spec().loss.as_ref().filter(|loss| loss.ends.is_some()) {
            self.coverage.reach_if(self.retiring.loss.is_none() && !loss.leftovers.is_empty(), Path::LeftoverKept);
            self.retiring.loss = Some(loss.clone());
            self.retiring.sudden.iter_mut().for_each(|sudden| sudden.gathered = Some(in_force.placement.clone()));
        }
    }

    pub(crate) fn has_served(&self, site: SiteId) -> bool {
        self.history.acknowledged.contains_key(&site)
            || self.placement().nodes(site).any(|node| self.status(node).is_some_and(|status| status.serving))
    }

    /// A table that lacks part of a transaction must not be read by any that can write.
    fn check_unaccepted_rows_are_refused(&mut self) -> Result<(), Violation> {
        let lost = self.mix.departure.as_ref().expect("the mix has one").site;
        for (leader, _) in self.standing_without(lost).map(|it| it.1).unwrap_or_default() {
            let plan = self.process(leader).node.plan().clone();
            let Some(loss) = &plan.placement.spec().loss else { continue };
            let held = self.workload.holdings[self.rank_of(leader.site)].clone();
            for (fragment, _) in held {
                let key = (fragment.table.layout, fragment.owner);
                if loss.holders.contains_key(&key) && !loss.is_whole(key) {
                    let outcome = self.write(leader, vec![Op::scan_all(Place::Fixed(fragment))])?;
                    let is_refused = !matches!(outcome, Outcome::Finished(_));
                    ensure!(is_refused, Ownership, "{} let a writer read {fragment:?} unaccepted", self.name(leader));
                    self.coverage.reach(Path::UnacceptedRowsRefused);
                }
            }
        }
        Ok(())
    }
}

fn progress(status: &Status) -> Option<(u32, Stage)> {
    status.placement.change.as_ref().map(|change| (change.number, change.stage))
}
