//! Decides which step of a change of placement a site adopts next, and when.

use std::sync::Arc;

use tidemark_base::{Plan, PlanSpec, Position, SiteId, Stage, Tick};
use tidemark_wire::change::{Change, ChangeId, Step, SwitchVote};

use crate::context::Context;
use crate::site::{Frontier, SiteState};

/// Every method takes the context of the last step that the leader has proposed to adopt.
#[derive(Default)]
pub(in crate::leader) struct Adopter {
    /// A later step, with its change if that is new to the site.
    offer: Option<(Step, Option<Arc<Change>>)>,
}

impl Adopter {
    /// Begins a change to `plan`, with this site as its coordinator, or says why not. `agreed` is given if `plan` removes a
    /// lost site and all the others are known to be on one side of the switch: it is the tick after which they may settle.
    pub fn begin(&mut self, context: &Context, plan: &Plan, agreed: Option<Tick>) -> Result<(), String> {
        let (old, site, name) = (&context.base_plan, context.site, context.name(context.site));
        let id = ChangeId { number: plan.placement.spec().number, coordinator: site };
        let latest = self.latest(context);
        if latest.is_some_and(|step| step.change == id) {
            return Ok(());
        }
        let number = latest.map_or(old.placement.spec().number, |step| step.change.number);
        if id.number <= number {
            return Err(format!("change {number} has been begun meanwhile"));
        }
        if context.placement().is_joining(site) {
            return Err(format!("{name} is only joining the cluster"));
        }
        if let Some(step) = context.step().filter(|step| agreed.is_none() && may_have_switched(step, site)) {
            let coordinator = context.name(step.change.coordinator);
            return Err(format!(
                "change {number}, which {coordinator} coordinates, is too far along to be replaced here"
            ));
        }
        old.placement.spec().check_change_to(plan.placement.spec())?;
        if !old.may_administer(site) || !plan.may_administer(site) {
            return Err(format!("{name} must be among the admin_sites both before and after the change"));
        }
        if plan.placement.is_retired(site) {
            return Err(format!("{name} cannot coordinate its own retirement"));
        }
        let mut old = Plan::clone(old);
        if let Some(loss) = &plan.placement.spec().loss
            && context.step().is_some_and(|step| step.vote == SwitchVote::Proposed)
        {
            old.placement = old.placement.with_ranks_spent_by(loss.site, context.placement());
        }
        let placement = old.placement.followed_by(plan.placement.spec().clone());
        let (old, new) = (PlanSpec::of(&old), PlanSpec::of(&Plan { placement, ..plan.clone() }));
        let new = if new.is_same_as(&old) { old.renewed_as(&new) } else { new };
        let change = Change { old, new };
        if !change.is_well_formed() {
            return Err("the plan is not one that a node can run by".into());
        }
        // Some site may have yet to adopt the last step of the change before, and must wait for its tick all the same.
        // From `Clear` on, all have. The ticks of the stages that are given up guard nothing, and a clock that follows a lost
        // site may never pass them.
        let is_given_up = |step: &Step| (Stage::Clear..=Stage::Fence).contains(&step.stage);
        let after = latest.filter(|step| !is_given_up(step)).map_or(Tick(0), |step| step.after);
        let after = after.max(agreed.unwrap_or_default());
        let step = Step { change: id, serial: 0, stage: change.first_stage(), after, vote: SwitchVote::Open };
        self.offer = Some((step, Some(Arc::new(change))));
        Ok(())
    }

    /// `from` tells of a change. A site that has never served takes its word for the placement in force.
    pub fn hear_change(&mut self, context: &Context, from: SiteId, step: Step, change: Arc<Change>, is_new_site: bool) {
        let is_news = self.latest(context).is_none_or(|latest| latest.change < step.change);
        if !is_news || from != step.change.coordinator || !context.base_plan.may_administer(from) {
            return;
        }
        let is_first_step = step.stage == change.first_stage();
        // It may have missed a change that only undid another, and so gave the placement a new number.
        let is_in_force = |it: &PlanSpec| it.placement == context.base_plan.placement.spec().renewed_as(&it.placement);
        // A removal may be begun again before it has reached every site, at one that has it or at one that lacks it.
        let (own, new) = (context.base_plan.placement.spec(), &change.new.placement);
        let repeats_removal = || match own.site_removed_by(new) {
            Some(_) => step.stage == Stage::Settled && change.is_well_formed() && own.check_change_to(new).is_ok(),
            None => change.is_removal() && is_in_force(&change.new),
        };
        let follows_on = is_new_site || is_in_force(&change.old) || repeats_removal();
        let has_this_site = || {
            let id_of = |(name, _): &(String, u8)| new.ids.owners.get(name);
            new.sites.iter().filter_map(id_of).any(|&id| id == context.site.0)
        };
        if is_first_step && follows_on && change.is_well_formed() && has_this_site() {
            self.offer = Some((step, Some(change)));
        }
    }

    /// Another site, `from`, has adopted `step`.
    ///
    /// The way out of `Fence` is taken from any site, since it may have been found without the coordinator. Besides, two sites
    /// on either side of the switch may each hold their clock for the other.
    pub fn hear_step(&mut self, context: &Context, from: SiteId, step: Step) {
        let Some(own) = context.step().filter(|own| own.change == step.change) else { return };
        let is_from_coordinator = from == step.change.coordinator;
        let has_skipped_fence = own.stage == Stage::Fill && step.stage == Stage::Fill && step.serial == own.serial + 2;
        let may_switch = is_from_coordinator || own.vote != SwitchVote::Deferred;
        let has_left_fence = own.stage == Stage::Fence
            && (step == own.followed_by(Stage::Fill) || may_switch && step == own.followed_by(Stage::Switch));
        let next = match step.vote {
            SwitchVote::Open if has_left_fence || has_skipped_fence => step,
            SwitchVote::Open if is_from_coordinator && Some(step.stage) == own.stage.next() => step,
            SwitchVote::Proposed
                if is_from_coordinator
                    && !context.placement().is_joining(context.site)
                    && own.stage == Stage::Fence
                    && own == Step { vote: SwitchVote::Open, ..step } =>
            {
                own.followed_by(Stage::Switch)
            }
            // This site has never been ready at that fence, and now it never will be.
            SwitchVote::Refused if own.stage == Stage::Fill && step.serial == own.serial + 1 => {
                step.followed_by(Stage::Fill)
            }
            _ => return,
        };
        self.issue(context, next);
    }

    /// `from`, which has proposed the switch in `step`, wants to be the only site that this one takes the switch from.
    pub fn defer(&mut self, context: &Context, from: SiteId, step: Step) {
        let deferred = Step { vote: SwitchVote::Deferred, ..step };
        let is_due = context.step().is_some_and(|own| own < deferred && Step { vote: step.vote, ..own } == step);
        if is_due && from == step.change.coordinator && !context.placement().is_joining(context.site) {
            self.refuse(context, deferred);
        }
    }

    /// Goes on to a step of the change that the site knows, unless a later one is waiting.
    pub fn issue(&mut self, context: &Context, step: Step) {
        if self.latest(context) < Some(step) {
            self.offer = Some((step, None));
        }
    }

    /// Gives up a switch that the site has heard of and not made. Another site that has made it will tell of it again.
    pub fn refuse(&mut self, context: &Context, step: Step) {
        self.offer.take_if(|(offered, _)| *offered == step.followed_by(Stage::Switch));
        self.issue(context, step);
    }

    /// The step that the site should adopt now. `pending` has all that the leader has proposed.
    pub fn take_due(
        &mut self,
        context: &Context,
        pending: &Frontier,
        state: &SiteState,
    ) -> Option<(Step, Option<Arc<Change>>)> {
        // Those who hold prepared rows under the next placement have not been told of them. But the change of the schema may lack
        // a majority until a lost site has been removed. So the steps on the way to that go ahead: they give nobody any rows to read.
        let leads_back = |(step, change): &(Step, Option<Arc<Change>>)| match change {
            Some(it) => {
                it.is_undoing() || context.base_plan.placement.spec().site_removed_by(&it.new.placement).is_some()
            }
            None => step.vote >= SwitchVote::Refused || step.stage == Stage::Fill && context.stage() >= Stage::Fill,
        };
        if pending.changes.prepared.is_some() && !self.offer.as_ref().is_some_and(leads_back) {
            return None;
        }
        self.offer.take_if(|(step, change)| {
            let change = change.as_ref().or(context.change.as_ref().map(|(change, _)| change));
            let name = context.name(context.site);
            let is_joining = change.is_some_and(|it| it.old.placement.sites.iter().all(|(site, _)| site != name));
            // A joining site's clock may not have started, and the site has no say in any row before the fence.
            // `Fill` has the tick of the step before it. If that is a fence which is given up, the tick guards nothing.
            let needs_no_tick = is_joining && step.stage < Stage::Fence || step.stage == Stage::Fill;
            let is_past = needs_no_tick || pending.own.marks.late >= step.after;
            #[cfg(debug_assertions)]
            let is_past = is_past || step.stage == Stage::Settled && crate::Mistake::SettleAtOnce.is_planted();

            // A large update from before the change would put its rows back after they had been cleared.
            is_past && (step.stage != Stage::Clear || state.installs.oldest() > Position::end_of(step.after))
        })
    }

    /// Whether the waiting step begins a change in the retirement of a lost site.
    pub fn has_loss_waiting(&self) -> bool {
        matches!(&self.offer, Some((_, Some(change))) if change.new.placement.loss.is_some())
    }

    /// Whether the waiting step is the last of the change that the site is in, and not a removal that takes its place.
    pub fn is_about_to_settle(&self) -> bool {
        matches!(&self.offer, Some((Step { stage: Stage::Settled, .. }, None)))
    }

    pub fn is_waiting(&self) -> bool {
        self.offer.is_some()
    }

    fn latest(&self, context: &Context) -> Option<Step> {
        self.offer.as_ref().map(|&(step, _)| step).or(context.step())
    }
}

/// Whether, for all that a site at `step` knows, some sites may be on either side of the switch.
fn may_have_switched(step: &Step, site: SiteId) -> bool {
    let has_proposed_nothing = step.change.coordinator == site && step.vote == SwitchVote::Open;
    step.stage == Stage::Switch || step.stage == Stage::Fence && !has_proposed_nothing
}
