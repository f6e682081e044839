//! Works out what this site should propose to the control log about the placement.
//!
//! Nothing here must last: the log has the last step, and the sites' pings say whether they are ready for the next. So any admin
//! site can do this. To spare ballots and pings they stand in a line, and one acts only while all before it are silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{
    Format, Moment, Placement, Plan, Remains, Retirement, RetirementRequest, RetirementStep, SiteId, Stage, Tick,
};
use tidemark_wire::change::{Decree, PlacementReport, Step};

use super::beginning::begin;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::control::schema::quorum::{Motion, Quorum};
use crate::leader::host::Host;
use crate::site::{Course, SchemaState};

/// How many periods of silence a change that keeps falling back may come to wait at `Fence`.
const SILENCES_BORNE_MAX: u32 = 10;

/// A request that has not been decided by then is dropped, so that it is not proposed long after the operator has given up.
const REQUEST_LIFE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(in crate::leader) struct Driver {
    reports: BTreeMap<SiteId, PlacementReport>,
    /// Whether a site has become ready since the last poll.
    pub has_news: bool,
    /// The step that was polled last, and since when.
    polled: Option<(Step, Moment)>,
    /// Whether this site was the first in line that answers, at the last poll.
    is_acting: bool,
    /// Whether the site should get its ballot while the others get ready, which saves each step a round trip. That keeps other sites'
    /// changes of the schema back, so it does not last.
    pub wants_ballot: bool,
    request: Option<Request>,
    /// What an operator wants in force, and since when.
    upgrade: Option<(Format, Moment)>,
    /// Each with the step that it is to follow.
    sequel: Option<(Step, Decree)>,
    motion: Option<(Option<Step>, Motion)>,
    /// The number of the last change that this leader was asked for and could not begin, and why.
    pub refused: Option<(u32, String)>,
}

/// What an operator may ask for.
#[derive(Clone, Debug)]
pub(crate) enum Wish {
    /// If the plan removes sites as lost, that is the operator's word that they have stopped.
    Plan(Arc<Plan>),
    Retirement(Arc<RetirementRequest>),
}

struct Request {
    wish: Wish,
    made: Moment,
    /// Its first step, with the step that this is to follow.
    prepared: Option<(Option<Step>, Decree)>,
}

impl Wish {
    /// Of the change.
    pub fn number(&self) -> u32 {
        match self {
            Self::Plan(plan) => plan.placement.spec().number,
            Self::Retirement(request) => request.retirement.last.placement.spec().number,
        }
    }

    /// The sites that it removes without their taking part.
    fn leavers(&self, placement: &Placement) -> Vec<SiteId> {
        let is_removed = |&site: &SiteId| match self {
            Self::Plan(plan) => plan.placement.is_removed(site),
            Self::Retirement(it) => {
                it.step == RetirementStep::Seal && it.retirement.heirs.contains_key(placement.site_name(site))
            }
        };
        placement.sites().filter(is_removed).collect()
    }
}

impl Driver {
    pub fn ask(&mut self, now: Moment, wish: Wish) {
        // What a site had before the operator asked may be long out of date.
        self.reports.values_mut().for_each(|report| report.survivor = None);
        (self.request, self.refused, self.has_news) = (Some(Request { wish, made: now, prepared: None }), None, true);
    }

    pub fn ask_for_format(&mut self, now: Moment, format: Format) {
        (self.upgrade, self.has_news) = (Some((format, now)), true);
    }

    /// `site` may be this one.
    pub fn hear(&mut self, site: SiteId, report: PlacementReport) {
        let standing = |it: &PlacementReport| (it.step, it.ready_at.is_some());
        self.has_news |= self.is_acting && self.reports.get(&site).map(standing) != Some(standing(&report));
        self.reports.insert(site, report);
    }

    /// What this site wants decided next, in a log that has got as far as `course`.
    pub fn motion(&self, course: &Course) -> Option<&Motion> {
        let (follows, motion) = self.motion.as_ref()?;
        let is_over = course.has_ended && matches!(motion.decree, Decree::End);
        (*follows == course.last_step() && !is_over).then_some(motion)
    }

    /// If this site drives the change: the sites that are not ready for what follows its step.
    pub fn awaited<'a>(&'a self, context: &Context) -> impl Iterator<Item = SiteId> + use<'a> {
        let step = context.step().filter(|_| self.is_acting);
        context.placement().sites().filter(move |&site| step.is_some_and(|it| self.ready_at(site, it).is_none()))
    }

    /// Keeps in touch with the sites whose word is needed, and works out the motion.
    pub fn poll(&mut self, host: &Host, contacts: &mut Contacts) {
        let Host { replica, .. } = host;
        let (context, log) = (&replica.context, &replica.state.frontier.changes);
        let is_at_rest = log.course.has_ended || context.step().is_none() && log.course.last().is_none();
        (self.has_news, self.is_acting) = (false, !is_at_rest && is_first_in_line(host, contacts));
        self.wants_ballot = false;
        let motion = self.pursue_request(host, contacts).or_else(|| self.pursue_upgrade(host)).or_else(|| {
            let decree = match log.course.last_step() {
                _ if !self.is_acting => None,
                Some(step) => self.follow_on(step, host, contacts),
                None => self.restate(&[], host, contacts),
            };
            Some(Motion { decree: decree?, lost: Vec::new() })
        });
        self.motion = motion.map(|motion| (log.course.last_step(), motion));
    }

    fn pursue_upgrade(&mut self, host: &Host) -> Option<Motion> {
        let in_force = format_in_force(host);
        self.upgrade.take_if(|&mut (format, made)| format <= in_force || host.now.since(made) >= REQUEST_LIFE);
        self.upgrade.map(|(format, _)| Motion { decree: Decree::Format(format), lost: Vec::new() })
    }

    fn pursue_request(&mut self, host: &Host, contacts: &mut Contacts) -> Option<Motion> {
        let mut request = self.request.take()?;
        let (number, context) = (request.wish.number(), &host.replica.context);
        let last = host.replica.state.frontier.changes.course.last_step();
        if last.is_some_and(|step| step.change.number == number && step.change.coordinator == context.site) {
            return None;
        }
        let outcome = match host.now.since(request.made) < REQUEST_LIFE {
            true => self.motion_for(&mut request, host, contacts),
            // Any site that has accepted the step will see to it that its number is decided.
            false if request.prepared.is_some() => Err(format!(
                "the sites have not agreed on it within {REQUEST_LIFE:?}, but may still do so once they reach each other; \
                 look at `tidemark status` then"
            )),
            false => Err(format!("the sites have not agreed on it within {REQUEST_LIFE:?}")),
        };
        self.request = outcome.is_ok().then_some(request);
        outcome.unwrap_or_else(|reason| {
            self.refused = Some((number, reason));
            None
        })
    }

    /// `None` while it waits for other sites' word.
    fn motion_for(
        &self,
        request: &mut Request,
        host: &Host,
        contacts: &mut Contacts,
    ) -> Result<Option<Motion>, String> {
        let (context, log) = (&host.replica.context, &host.replica.state.frontier.changes);
        let (lost, last) = (request.wish.leavers(context.placement()), log.course.last_step());
        if !log
            .course
            .last()
            .is_none_or(|(step, it)| it.in_force_at(step.stage).placement.sites_in_service().contains(&context.site))
        {
            return Err(format!("{} is only joining the cluster, or has been retired", context.name(context.site)));
        }
        // Once it has been proposed it may be decided at any time. Working out a large plan can make sites seem silent.
        if host.now.since(request.made) > context.tuning.timeouts.wait_max && log.vote.accepted.is_none() {
            check_quorum(host, log, &lost, contacts)?;
        }
        if last.is_none() && context.step().is_some() {
            return Ok(self.restate(&lost, host, contacts).map(|decree| Motion { decree, lost }));
        }
        if request.prepared.as_ref().is_none_or(|(follows, _)| *follows != last) {
            request.prepared = self.first_step(&request.wish, &lost, host, contacts)?.map(|decree| (last, decree));
        }
        Ok(request.prepared.as_ref().map(|(_, decree)| Motion { decree: decree.clone(), lost }))
    }

    fn first_step(
        &self,
        wish: &Wish,
        lost: &[SiteId],
        host: &Host,
        contacts: &mut Contacts,
    ) -> Result<Option<Decree>, String> {
        let (context, last) = (&host.replica.context, host.replica.state.frontier.changes.course.last());
        let mut agreed = None;
        let removes_lost =
            !lost.is_empty() && !matches!(wish, Wish::Plan(plan) if plan.placement.spec().loss.is_none());
        if let Some((step, _)) = last.filter(|(step, _)| step.stage == Stage::Switch && removes_lost) {
            let Some(tick) = self.switched_without(lost, *step, host, contacts) else { return Ok(None) };
            agreed = Some(tick);
        }
        let ahead = last.filter(|(step, _)| Some(*step) != context.step());
        let context = &ahead.map_or_else(|| context.clone(), |(step, it)| context.at_step(*step, Some(it.clone())));
        let RetirementRequest { retirement, step, has_sequel, warrants } = match wish {
            Wish::Plan(plan) => return begin(context, format_in_force(host), plan, agreed, None, None).map(Some),
            Wish::Retirement(request) => &**request,
        };
        retirement.check(*step, &context.base_plan)?;
        let Some(remains) = self.remains(*step, lost, context, (host, contacts)) else { return Ok(None) };
        let plan = retirement.plan_after(*step, &context.base_plan, &remains, wish.number());
        let sequel = retirement.sequel(*step, &plan).filter(|_| *has_sequel);
        begin(context, format_in_force(host), &plan, agreed, sequel, warrants.as_ref()).map(Some)
    }

    /// What `step` of a retirement is made of, once all the survivors have told that. `context` is that of the log's last step.
    fn remains(
        &self,
        step: RetirementStep,
        lost: &[SiteId],
        context: &Context,
        (host, contacts): (&Host, &mut Contacts),
    ) -> Option<Remains> {
        let in_force = &context.base_plan.placement;
        let is_needed = matches!(step, RetirementStep::Seal | RetirementStep::Gather);
        let survivors = || in_force.sites().filter(|site| is_needed && !lost.contains(site));
        let is_known = |site: &SiteId| *site != context.site && host.replica.context.placement().has_site(*site);
        survivors().filter(is_known).for_each(|site| contacts.need(host.now, site));
        let word_of = |site| {
            let survivor = self.reports.get(&site)?.survivor.as_ref()?;
            let is_final = in_force.sealed_sites().all(|sealed| survivor.ends.contains_key(&sealed));
            (is_final || step == RetirementStep::Seal).then(|| (site, survivor.clone()))
        };
        let aim = context.change.as_ref().filter(|(_, step)| step.stage < Stage::Switch);
        let gathering = aim.map(|(change, _)| &change.new.placement).filter(|it| it.loss.is_some()).cloned();
        let has_undone_nothing = context.change.as_ref().is_some_and(|(change, _)| !change.is_undoing());
        Some(Remains { survivors: survivors().map(word_of).collect::<Option<_>>()?, gathering, has_undone_nothing })
    }

    /// The next change of a retirement, if one is to follow the change that has settled. It is `Some(None)` until that is due.
    fn sequel(&mut self, step: Step, host: &Host, contacts: &mut Contacts) -> Option<Option<Decree>> {
        let context = &host.replica.context;
        let (change, _) = context.change.as_ref().filter(|(_, own)| *own == step && step.stage == Stage::Settled)?;
        let last = change.sequel.as_ref()?;
        let placement = context.placement();
        // A site that has handed over may have been stopped already.
        let is_sealed = placement.sealed_sites().next().is_some();
        if placement
            .sites()
            .any(|site| self.ready_at(site, step).is_none() && (is_sealed || !placement.is_retired(site)))
        {
            return Some(None);
        }
        if let Some((_, decree)) = self.sequel.as_ref().filter(|(follows, _)| *follows == step) {
            return Some(Some(decree.clone()));
        }
        let (retirement, next) = Retirement::under_way(&context.base_plan, last.to_plan())?;
        let Some(remains) = self.remains(next, &[], context, (host, contacts)) else { return Some(None) };
        let plan = retirement.plan_after(next, &context.base_plan, &remains, step.change.number.checked_add(1)?);
        let decree = begin(context, format_in_force(host), &plan, None, retirement.sequel(next, &plan), None);
        self.sequel = Some((step, decree.ok()?));
        self.sequel(step, host, contacts)
    }

    /// What follows `step`, if that is due.
    fn follow_on(&mut self, step: Step, host: &Host, contacts: &mut Contacts) -> Option<Decree> {
        let (context, now) = (&host.replica.context, host.now);
        let mut is_hindered = false;
        for site in context.placement().sites() {
            is_hindered |= self.reports.get(&site).is_some_and(|report| report.is_hindered);
            if site != context.site && (step.stage != Stage::Settled || self.ready_at(site, step).is_none()) {
                contacts.need(now, site);
                is_hindered |= contacts.is_silent(now, site);
            }
        }
        let (limit, has_waited) = (clock_limit(host), self.has_waited(step, host));
        let is_fresh = self.polled.is_some_and(|(_, since)| now.since(since) < context.tuning.timeouts.wait_max / 2);
        // Not at `Fence`, where the ballot is a last check that the sites are there, nor at `Switch`, which may have to last.
        self.wants_ballot = is_fresh && !is_hindered && !matches!(step.stage, Stage::Fence | Stage::Switch);
        if let Some(sequel) = self.sequel(step, host, contacts) {
            return sequel;
        }
        let clocks: Option<Vec<_>> =
            context.placement().sites().map(|site| self.ready_at(site, step).filter(|&clock| clock <= limit)).collect();
        let issue = |stage, after| Some(Decree::Step(Step { after, ..step.followed_by(stage) }, None));
        match (clocks.and_then(|clocks| clocks.into_iter().max()), step.stage.next()) {
            (Some(_), None) => Some(Decree::End),
            // A site that was ready and is now silent would be missed at the switch, from which there is no way back.
            (_, Some(Stage::Switch)) if is_hindered => issue(Stage::Fill, step.after).filter(|_| has_waited),
            (Some(_), Some(Stage::Fence)) if is_hindered => None,
            // Neither needs a later tick. Across the switch no site may wait for one, since clocks then wait for each other.
            (Some(_), Some(next @ (Stage::Fill | Stage::Switch))) => issue(next, step.after),
            (Some(latest), Some(next)) => issue(next, step.after.max(latest)),
            (None, _) => None,
        }
    }

    /// Folders of format 8 and before have each site's step, and none in the control log. Any step that one site has taken may be
    /// taken by all, so the furthest becomes the log's first. At the fence a `lost` site may have been the only one to switch.
    fn restate(&self, lost: &[SiteId], host: &Host, contacts: &mut Contacts) -> Option<Decree> {
        let context = &host.replica.context;
        let (change, own) = context.change.as_ref()?;
        let placement = context.placement();
        let is_asked = |&site: &SiteId| {
            let is_joining = placement.is_joining(site) && own.stage < Stage::Switch;
            site != context.site && !is_joining && (own.stage == Stage::Fence || !lost.contains(&site))
        };
        placement.sites().filter(is_asked).for_each(|site| contacts.need(host.now, site));
        let mut others = placement.sites().filter(is_asked);
        let furthest = others.try_fold(Some(*own), |step, site| Some(step.max(self.reports.get(&site)?.step)))??;
        (furthest.change == own.change).then(|| Decree::Step(furthest, Some(change.clone())))
    }

    /// Once all but the `lost` sites have switched in `step`: the tick after which they may give up the old placement.
    fn switched_without(&self, lost: &[SiteId], step: Step, host: &Host, contacts: &mut Contacts) -> Option<Tick> {
        let context = &host.replica.context;
        let survivors = || context.placement().sites().filter(|site| !lost.contains(site));
        survivors().filter(|&site| site != context.site).for_each(|site| contacts.need(host.now, site));
        let clock = |site| {
            let switched = self.reports.get(&site).filter(|it| it.step == Some(step))?.switched.as_ref()?;
            let is_ready = switched.awaited.iter().all(|awaited| lost.contains(awaited));
            (is_ready && switched.clock <= clock_limit(host)).then_some(switched.clock)
        };
        survivors().try_fold(step.after, |latest, site| Some(latest.max(clock(site)?)))
    }

    /// A site may be silent only because the step itself keeps it busy. So each try at `Fence` waits longer than the last.
    fn has_waited(&mut self, step: Step, host: &Host) -> bool {
        self.polled.take_if(|(polled, _)| *polled != step);
        let (_, since) = *self.polled.get_or_insert((step, host.now));
        let fall_backs = step.serial.saturating_sub(Stage::Fence as u32) / 2;
        host.now.since(since) >= host.replica.context.tuning.timeouts.silence * fall_backs.min(SILENCES_BORNE_MAX)
    }

    fn ready_at(&self, site: SiteId, step: Step) -> Option<Tick> {
        self.reports.get(&site).filter(|report| report.step == Some(step))?.ready_at
    }
}

/// Whether this site may drive, and all that come before it are silent.
fn is_first_in_line(host: &Host, contacts: &mut Contacts) -> bool {
    let (context, course) = (&host.replica.context, &host.replica.state.frontier.changes.course);
    let placement = context.placement();
    let may_drive = |&site: &SiteId| {
        placement.has_site(site)
            && context.plan.may_administer(site)
            && !placement.is_joining(site)
            && !course.has_retired(site)
    };
    // Before the log has a step, only the site that is furthest can act, and none knows which that is.
    if !may_drive(&context.site) || course.last().is_none() {
        return may_drive(&context.site);
    }
    let line = course.driver.into_iter().chain(placement.sites()).filter(may_drive);
    line.take_while(|&site| site != context.site).all(|site| {
        contacts.need(host.now, site);
        contacts.is_silent(host.now, site)
    })
}

fn check_quorum(host: &Host, log: &SchemaState, lost: &[SiteId], contacts: &Contacts) -> Result<(), String> {
    let context = &host.replica.context;
    let quorum = Quorum::new(log, context.placement(), lost);
    let is_away = |site: &SiteId| lost.contains(site) || contacts.is_silent(host.now, *site);
    if quorum.is_met_by(|site| !is_away(&site)) {
        return Ok(());
    }
    let away = Vec::from_iter(context.placement().sites().filter(is_away).map(|site| context.name(site)));
    Err(format!("it needs a majority of the sites, and there is none without {}", away.join(", ")))
}

/// A tick from far in the future would keep every site from ever adopting another step.
fn clock_limit(host: &Host) -> Tick {
    let tuning = &host.replica.context.tuning;
    host.time.at(host.now) + tuning.upkeep.window + tuning.clocks.lead_max
}

fn format_in_force(host: &Host) -> Format {
    host.replica.state.frontier.changes.course.format.max(tidemark_base::Formats::KNOWN.oldest)
}
