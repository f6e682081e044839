//! Keeps a site that has restarted as a whole from serving until the others have said how much of its stream they have.
//!
//! Its disks may all have gone back, and only a holder can show that. Those disks need not know who the holders are by now, so every site is
//! asked. One that is out of reach is given up on, since a site that is cut off must serve.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Moment, SiteId};
use tidemark_wire::message::Body;
use tidemark_wire::survey::SurveyMessage;

use crate::Output;
use crate::context::Context;
use crate::leader::contacts::{CONNECTING_ROUND_TRIPS, Contacts};
use crate::site::Frontier;

/// The sites that have yet to answer.
#[derive(Default)]
pub(in crate::leader) struct Canvass {
    known: BTreeSet<SiteId>,
    /// The neighbours that only the node's cluster file has, each with when it is given up on. They ping unasked.
    added: BTreeMap<SiteId, Moment>,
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
        Self { known: placement.sites().filter(|&site| site != own).collect(), added }
    }

    pub fn hear(&mut self, site: SiteId) {
        self.known.remove(&site);
        self.added.remove(&site);
    }

    pub fn poll(&mut self, now: Moment, context: &Context, contacts: &mut Contacts, outputs: &mut Vec<Output>) {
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
        self.known.is_empty() && self.added.is_empty()
    }
}
