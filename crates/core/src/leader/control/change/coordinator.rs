//! Issues the steps of a change of placement that was begun at this site.
//!
//! A step is issued by this site's adopting it, and the others learn of it from its pings. So all that must last is in the
//! site's log, and a new leader carries on as soon as the others have reported to it.
//!
//! At `Fence` every other site [watches](Coordinator::stand_in) the coordinator, so that they can fall back without it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{Moment, SiteId, Stage, Tick};
use tidemark_wire::change::{PlacementReport, Step, SwitchVote};
use tidemark_wire::message::Body;

use crate::Output;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::host::Host;

/// Plans can be large, so they are not sent again at every heartbeat.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// How many periods of silence a change that keeps falling back may come to wait at `Fence`.
const SILENCES_BORNE_MAX: u32 = 10;

#[derive(Default)]
pub(in crate::leader) struct Coordinator {
    reports: BTreeMap<SiteId, PlacementReport>,
    /// The step whose change was last sent to each site, and when.
    sent: BTreeMap<SiteId, (Step, Moment)>,
    /// The step that was polled last, and since when.
    polled: Option<(Step, Moment)>,
}

pub(in crate::leader) enum Verdict {
    Issue(Step),
    /// Every site has adopted the last step.
    End,
}

impl Coordinator {
    /// The step that this site has issued last, unless it coordinates no unfinished change.
    pub fn own_step(context: &Context, has_ended: bool) -> Option<Step> {
        context.step().filter(|step| step.change.coordinator == context.site && !has_ended)
    }

    /// `site` may be this one.
    pub fn hear(&mut self, site: SiteId, report: PlacementReport) {
        self.reports.insert(site, report);
    }

    /// The sites that are not ready for the step after `step`.
    pub fn awaited<'a>(&'a self, context: &Context, step: Step) -> impl Iterator<Item = SiteId> + use<'a> {
        context.placement().sites().filter(move |&site| self.ready_at(site, step).is_none())
    }

    /// Keeps in touch with the other sites, and decides what follows `step`.
    pub fn poll(&mut self, step: Step, host: &mut Host, contacts: &mut Contacts) -> Option<Verdict> {
        let (context, now) = (&host.replica.context, host.now);
        let mut is_hindered = false;
        for site in context.placement().sites() {
            let report = self.reports.get(&site);
            is_hindered |= report.is_some_and(|report| report.is_hindered);
            if site == context.site || step.stage == Stage::Settled && self.ready_at(site, step).is_some() {
                continue;
            }
            contacts.need(now, site);
            is_hindered |= contacts.is_silent(now, site);
            let lacks_change = report.is_some_and(|report| report.step.is_none_or(|it| it.change < step.change));
            let is_due =
                self.sent.get(&site).is_none_or(|&(sent, at)| sent != step || now.since(at) >= RESEND_INTERVAL);
            if let Some((leader, (change, _))) = contacts.leader(site).zip(context.change.as_ref())
                && lacks_change
                && is_due
            {
                self.sent.insert(site, (step, now));
                host.outputs.push(Output::send(leader, Body::Change(step, change.clone())));
            }
        }
        let fall_back = Some(Verdict::Issue(step.followed_by(Stage::Fill)));
        if step.vote == SwitchVote::Proposed {
            return fall_back.filter(|_| deciders(context, step).all(|site| self.has_refused(site, step)));
        }
        if deciders(context, step).any(|site| self.has_refused(site, step)) {
            return fall_back;
        }
        let (limit, has_waited) = (clock_limit(host), self.has_waited(step, host));
        let clocks: Option<Vec<_>> =
            context.placement().sites().map(|site| self.ready_at(site, step).filter(|&clock| clock <= limit)).collect();
        let issue = |stage, after| Some(Verdict::Issue(Step { after, ..step.followed_by(stage) }));
        match (clocks.and_then(|clocks| clocks.into_iter().max()), step.stage.next()) {
            (Some(_), None) => Some(Verdict::End),
            (Some(_), Some(Stage::Fence)) if is_hindered || self.lacking_schema(context).next().is_some() => None,
            (Some(_), Some(Stage::Switch)) if deciders(context, step).next().is_some() => {
                Some(Verdict::Issue(Step { vote: SwitchVote::Proposed, ..step }))
            }
            // Neither needs a later tick. Across the switch no site may wait for one, since clocks then wait for each other.
            (Some(_), Some(next @ (Stage::Fill | Stage::Switch))) => issue(next, step.after),
            (Some(latest), Some(next)) => issue(next, step.after.max(latest)),
            (None, Some(Stage::Switch)) if is_hindered && has_waited => fall_back,
            (None, _) => None,
        }
    }

    /// What follows `step` at a site that stands at the `Fence` of another site's change.
    pub fn stand_in(&mut self, step: Step, host: &Host, contacts: &mut Contacts) -> Option<Step> {
        let (context, now, coordinator) = (&host.replica.context, host.now, step.change.coordinator);
        contacts.need(now, coordinator);
        if context.placement().is_joining(context.site) {
            return None;
        }
        if step.vote == SwitchVote::Open {
            let gives_up = self.has_waited(step, host) && contacts.is_silent(now, coordinator);
            return gives_up.then_some(Step { vote: SwitchVote::Refused, ..step });
        }
        let others = || deciders(context, step).filter(|&site| site != context.site);
        others().for_each(|site| contacts.need(now, site));
        // One that has deferred waits for the coordinator's removal of a site that may have switched.
        let is_replaced = step.vote == SwitchVote::Refused && others().any(|site| self.has_gone_on(site, step));
        (is_replaced || others().all(|site| self.has_refused(site, step))).then(|| step.followed_by(Stage::Fill))
    }

    /// Whether no site but `lost` has taken up the switch that this one has proposed in `step`, and none will unless this one does.
    /// A joining site may have, but it serves nobody.
    pub fn is_deferred_without(&self, lost: SiteId, step: Step, context: &Context) -> bool {
        let deferred = Some(Step { vote: SwitchVote::Deferred, ..step });
        let mut others = deciders(context, step).filter(|&site| site != lost);
        others.all(|site| self.reports.get(&site).is_some_and(|report| report.step == deferred))
    }

    /// Once every site but `lost` has switched in the change of `step`: the tick after which they may give up the old
    /// placement. Any site may ask, since the lost one may be the coordinator.
    pub fn switched_without(&self, lost: SiteId, step: Step, host: &Host, contacts: &mut Contacts) -> Option<Tick> {
        let context = &host.replica.context;
        let survivors = || context.placement().sites().filter(|&site| site != lost);
        survivors().filter(|&site| site != context.site).for_each(|site| contacts.need(host.now, site));
        let clock = |site| {
            let report = self.reports.get(&site)?;
            let clock = match report.step.filter(|its| its.change >= step.change)? {
                // This site has switched, so a later change has followed this one and not replaced it. Its steps keep the tick.
                its if its.change > step.change => its.after,
                Step { stage: Stage::Settled, after, .. } => after,
                _ => report.switched.filter(|it| it.awaited.is_none_or(|awaited| awaited == lost))?.clock,
            };
            (clock <= clock_limit(host)).then_some(clock)
        };
        survivors().try_fold(step.after, |latest, site| Some(latest.max(clock(site)?)))
    }

    /// The joining sites that lack a change of the schema. Every site knows of them by now, and fences them for any further change.
    fn lacking_schema<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = SiteId> {
        let (placement, schema_of) = (context.placement(), |site| self.reports.get(&site).map(|report| report.schema));
        let needed = placement.sites().filter_map(schema_of).max();
        placement.sites().filter(move |&site| placement.is_joining(site) && schema_of(site) < needed)
    }

    /// A site may be silent only because the step itself keeps it busy. So each try at `Fence` waits longer than the last.
    fn has_waited(&mut self, step: Step, host: &Host) -> bool {
        self.polled.take_if(|(polled, _)| *polled != step);
        let (_, since) = *self.polled.get_or_insert((step, host.now));
        let fall_backs = step.serial.saturating_sub(Stage::Fence as u32) / 2;
        host.now.since(since) >= host.replica.context.tuning.timeouts.silence * fall_backs.min(SILENCES_BORNE_MAX)
    }

    fn has_refused(&self, site: SiteId, step: Step) -> bool {
        let its_step = self.reports.get(&site).and_then(|report| report.step);
        [SwitchVote::Refused, SwitchVote::Deferred].into_iter().any(|vote| its_step == Some(Step { vote, ..step }))
    }

    /// Whether `site` is in a later change. While this one has not switched, that can only have replaced the change of `step`.
    fn has_gone_on(&self, site: SiteId, step: Step) -> bool {
        self.reports.get(&site).and_then(|report| report.step).is_some_and(|its| its.change > step.change)
    }

    fn ready_at(&self, site: SiteId, step: Step) -> Option<Tick> {
        self.reports.get(&site).filter(|report| report.step == Some(step))?.ready_at
    }
}

/// The sites that may be the first to switch, or refuse to. One that is only joining could not be retired if it were lost.
fn deciders(context: &Context, step: Step) -> impl Iterator<Item = SiteId> {
    let placement = context.placement();
    placement.sites().filter(move |&site| site != step.change.coordinator && !placement.is_joining(site))
}

/// A tick from far in the future would keep every site from ever adopting another step.
fn clock_limit(host: &Host) -> Tick {
    let tuning = &host.replica.context.tuning;
    host.time.at(host.now) + tuning.upkeep.window + tuning.clocks.lead_max
}
