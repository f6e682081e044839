//! Keeps a site that has restarted as a whole from serving until its holders have said how much of its stream they have.
//!
//! Its disks may all have gone back, and only a holder can show that. A holder that is out of reach is given up on, since a site
//! that is cut off must serve.

use std::collections::BTreeSet;

use tidemark_base::{Moment, SiteId};

use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::site::Frontier;

/// The holders that have yet to answer.
#[derive(Default)]
pub(in crate::leader) struct Canvass(BTreeSet<SiteId>);

impl Canvass {
    pub fn new(context: &Context, frontier: &Frontier) -> Self {
        let (placement, own) = (context.placement(), context.site);
        let (audience, is_home) = (placement.audience(own), frontier.is_home(placement, own));
        let holders = placement.sites().filter(|site| *site != own && (is_home || audience.contains(site)));
        Self(if frontier.is_new() { BTreeSet::new() } else { holders.collect() })
    }

    pub fn hear(&mut self, holder: SiteId) {
        self.0.remove(&holder);
    }

    pub fn poll(&mut self, now: Moment, context: &Context, contacts: &mut Contacts) {
        self.0.retain(|&site| context.placement().has_site(site) && !contacts.is_silent(now, site));
        self.0.iter().for_each(|&site| contacts.need(now, site));
    }

    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }
}
