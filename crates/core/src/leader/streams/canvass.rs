//! Keeps a site that has restarted as a whole from serving until the others have said how much of its stream they have.
//!
//! Its disks may all have gone back, and only a holder can show that. Those disks need not know who the holders are by now, so every site is
//! asked. One that is out of reach is given up on, since a site that is cut off must serve.
//!
//! They need not know every site either. So the site first takes the part of the control log that an answer shows it to lack, and asks
//! the sites that this adds. One that knows of no other can only wait to be called.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Moment, SiteId, Stage};
use tidemark_wire::message::{Body, Ping};
use tidemark_wire::schema::ChangeNumber;
use tidemark_wire::survey::SurveyMessage;

use crate::context::Context;
use crate::leader::Host;
use crate::leader::contacts::{CONNECTING_ROUND_TRIPS, Contacts};
use crate::site::Frontier;
use crate::{Output, View};

/// The sites that have yet to answer.
#[derive(Default)]
pub(in crate::leader) struct Canvass {
    known: BTreeSet<SiteId>,
    /// The neighbours that only the node's cluster file has, each with when it is given up on. They ping unasked.
    added: BTreeMap<SiteId, Moment>,
    /// All that have ever been among the `known`.
    asked: BTreeSet<SiteId>,
    arrears: Option<Arrears>,
    /// Until when a site that knows of no other waits for a call.
    listens_until: Option<Moment>,
}

/// What other sites had when they first answered, and this one lacks.
#[derive(Clone, Copy, Default)]
struct Arrears {
    schema: ChangeNumber,
    /// The number of a placement to which every site had switched.
    placement: u32,
    /// When it is given up on, since those sites may be lost before they have sent it.
    until: Moment,
}

impl Arrears {
    fn are_made_up(&self, view: &View) -> bool {
        view.frontier.changes.adopted >= self.schema && view.context.base_plan.placement.spec().number >= self.placement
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
        let known: BTreeSet<_> = placement.sites().filter(|&site| site != own).collect();
        let listens_until = known.is_empty().then(|| now + 3 * context.tuning.timeouts.silence);
        Self { asked: known.clone(), known, added, arrears: None, listens_until }
    }

    pub fn replan(&mut self, context: &Context) {
        if !self.is_over() {
            let others = context.placement().sites().filter(|&site| site != context.site);
            self.known.extend(others.filter(|&site| self.asked.insert(site)));
        }
    }

    pub fn hear_known(&mut self, now: Moment, site: SiteId, ping: &Ping, view: &View) {
        if self.known.contains(&site) {
            let settled = ping.placement.step.filter(|step| step.stage == Stage::Settled && step.serial > 0);
            let earlier = self.arrears.unwrap_or_default();
            let arrears = Arrears {
                schema: earlier.schema.max(ping.schema),
                placement: earlier.placement.max(settled.map_or(0, |step| step.change.number)),
                until: now + 2 * view.context.tuning.timeouts.wait_max,
            };
            self.arrears = Some(arrears).filter(|it| !it.are_made_up(view));
        }
        self.hear(site);
    }

    pub fn hear(&mut self, site: SiteId) {
        self.known.remove(&site);
        self.added.remove(&site);
    }

    pub fn poll(&mut self, host: &mut Host, context: &Context, contacts: &mut Contacts) {
        let (now, outputs) = (host.now, &mut *host.outputs);
        self.arrears.take_if(|it| now >= it.until || it.are_made_up(&host.replica.view));
        self.listens_until.take_if(|until| now >= *until);
        self.known.retain(|&site| context.placement().has_site(site) && !contacts.is_silent(now, site));
        self.known.iter().for_each(|&site| contacts.need(now, site));
        self.added.retain(|_, until| now < *until);
        if let Some(file) = context.later_file() {
            // A probe makes a new connection. The other end may not know that its old one is dead.
            let nodes = self.added.keys().flat_map(|&site| file.placement.nodes(site));
            outputs.extend(nodes.map(|node| Output::send(node, Body::Survey(SurveyMessage::Probe { sent: now }))));
        }
    }

    pub fn is_over(&self) -> bool {
        self.known.is_empty() && self.added.is_empty() && self.arrears.is_none() && self.listens_until.is_none()
    }
}
