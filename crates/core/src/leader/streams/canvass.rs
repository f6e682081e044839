//! Asks the other sites about one that has restarted as a whole.
//!
//! Its disks may all have gone back, and only a holder can show that. Those disks need not know who the holders are by now, so every site is
//! asked. They need not know every site either. So the site first takes the part of the control log that an answer shows it to lack, and
//! asks the sites that this adds. One that knows of no other can only wait to be called.
//!
//! The site serves reads once every site has answered or is silent. It takes writes only once it is [cleared](crate::node::clearance),
//! for which no silence will do. It must have heard from
//!
//! - every holder, since any one of them may be alone in having its last writes;
//! - more than half of the sites, counting itself. It takes at least half to retire a site, so one of those would know.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Moment, SiteId, Stage};
use tidemark_wire::change::ChangeId;
use tidemark_wire::message::{Body, Ping};
use tidemark_wire::schema::ChangeNumber;
use tidemark_wire::survey::SurveyMessage;

use crate::context::Context;
use crate::leader::Host;
use crate::leader::contacts::{CONNECTING_ROUND_TRIPS, Contacts};
use crate::site::Frontier;
use crate::{Output, View};

/// By default there is nobody to ask.
#[derive(Default)]
pub(in crate::leader) struct Canvass {
    began: Moment,
    /// The sites that have yet to answer.
    unheard: BTreeSet<SiteId>,
    /// Those of them that have not been found silent.
    hoped_for: BTreeSet<SiteId>,
    /// The neighbours that only the node's cluster file has, each with when reads stop waiting for it. They ping unasked.
    added: BTreeMap<SiteId, Moment>,
    /// All that have ever been among the `unheard`, and the site itself.
    asked: BTreeSet<SiteId>,
    arrears: Option<Arrears>,
    /// Until when a site that knows of no other waits for a call.
    listens_until: Option<Moment>,
    /// Whether reads wait no longer.
    is_over: bool,
}

/// What other sites had when they first answered, and this one lacks.
#[derive(Clone, Copy, Default)]
struct Arrears {
    schema: ChangeNumber,
    /// The number of a placement to which every site had switched.
    placement: u32,
    /// A change that every site had logged, and whose new holders may have been sent writes.
    change: Option<ChangeId>,
    /// When reads stop waiting for it, since those sites may be lost before they have sent it.
    until: Moment,
}

impl Arrears {
    fn are_made_up(&self, view: &View) -> bool {
        view.frontier.changes.adopted >= self.schema
            && view.context.base_plan.placement.spec().number >= self.placement
            && view.context.step().map(|step| step.change) >= self.change
    }
}

impl Canvass {
    pub fn new(context: &Context, now: Moment, frontier: &Frontier) -> Self {
        if frontier.is_new() {
            return Self::default();
        }
        let (placement, own, mut added) = (context.placement(), context.site, BTreeMap::new());
        if let Some(file) = context.later_file() {
            for site in file.neighbours(own).into_iter().filter(|&it| !placement.has_site(it)) {
                let travel = (CONNECTING_ROUND_TRIPS + 1) * file.round_trip(own, site);
                added.insert(site, now + travel + 2 * context.tuning.timeouts.silence);
            }
        }
        let listens_until = (placement.site_count() == 1).then(|| now + 3 * context.tuning.timeouts.silence);
        let mut canvass = Self { began: now, asked: [own].into(), added, listens_until, ..Self::default() };
        canvass.replan(context);
        canvass
    }

    pub fn replan(&mut self, context: &Context) {
        if !self.asked.is_empty() {
            let new = Vec::from_iter(context.placement().sites().filter(|&site| self.asked.insert(site)));
            self.unheard.extend(&new);
            self.hoped_for.extend(new);
            self.added.retain(|&site, _| !context.placement().has_site(site));
        }
    }

    /// `ping` answers one of this leader's.
    pub fn hear_known(&mut self, now: Moment, site: SiteId, ping: &Ping, view: &View) {
        // A leader that has been replaced goes on answering for a while, and its successor may have more.
        let is_current = ping.reply.as_ref().is_some_and(|reply| reply.echo.0 - reply.doubt >= self.began);
        if is_current && self.unheard.remove(&site) {
            self.hoped_for.remove(&site);
            let step = ping.placement.step.filter(|step| step.stage > Stage::Announce && step.serial > 0);
            let settled = step.filter(|step| step.stage == Stage::Settled);
            let earlier = self.arrears.unwrap_or_default();
            let arrears = Arrears {
                schema: earlier.schema.max(ping.schema),
                placement: earlier.placement.max(settled.map_or(0, |step| step.change.number)),
                change: earlier.change.max(step.map(|step| step.change)),
                until: now + 2 * view.context.tuning.timeouts.wait_max,
            };
            self.arrears = Some(arrears).filter(|it| !it.are_made_up(view));
        }
    }

    pub fn hear_added(&mut self, site: SiteId) {
        self.added.remove(&site);
    }

    pub fn poll(&mut self, host: &mut Host, context: &Context, contacts: &mut Contacts) {
        self.is_over = self.is_over();
        let now = host.now;
        self.arrears.take_if(|it| it.are_made_up(&host.replica.view));
        self.listens_until.take_if(|until| now >= *until);
        self.unheard.retain(|&site| context.placement().has_site(site));
        self.hoped_for.retain(|&site| self.unheard.contains(&site) && !contacts.is_silent(now, site));
        self.is_over |= self.hoped_for.is_empty()
            && self.listens_until.is_none()
            && self.added.values().copied().chain(self.arrears.map(|it| it.until)).all(|until| now >= until);
        if self.is_over && host.is_cleared {
            *self = Self::default();
        }
        // A site whose joining is only proposed cannot be pinged yet.
        let known = self.unheard.iter().filter(|&&site| host.replica.context.placement().has_site(site));
        known.for_each(|&site| contacts.need(now, site));
        if let Some(file) = context.later_file() {
            // A probe makes a new connection. The other end may not know that its old one is dead.
            let nodes = self.added.keys().flat_map(|&site| file.placement.nodes(site));
            host.outputs.extend(nodes.map(|it| Output::send(it, Body::Survey(SurveyMessage::Probe { sent: now }))));
        }
    }

    /// Whether the site may serve reads.
    pub fn is_over(&self) -> bool {
        self.is_over
            || self.hoped_for.is_empty()
                && self.added.is_empty()
                && self.arrears.is_none()
                && self.listens_until.is_none()
    }

    /// `None` if the site may take writes. Otherwise the sites that it has yet to hear from, which are none if it only
    /// lacks what others have shown it.
    pub fn awaited(&self, view: &View) -> Option<Vec<SiteId>> {
        let (placement, own) = (view.context.placement(), view.context.site);
        let mut awaited = Vec::from_iter(self.unheard.iter().copied().filter(|&site| placement.has_site(site)));
        if 2 * awaited.len() < placement.site_count() && !view.frontier.is_home(placement, own) {
            let holders = placement.audience(own);
            awaited.retain(|site| holders.contains(site));
        }
        // Any site that it knows of would show that others have joined.
        awaited.extend(self.added.keys().filter(|_| placement.site_count() == 1));
        (!awaited.is_empty() || self.arrears.is_some() || !self.is_over()).then_some(awaited)
    }
}
