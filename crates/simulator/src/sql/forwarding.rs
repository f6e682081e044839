//! Clients that write other sites' rows, and what those may be told.

use std::sync::Arc;

use tidemark_base::{AcceptedWrites, Mode, Placement, Plan, SiteId};

use super::request::{Attempt, Drawing, Request, held};
use super::statement::Statement;
use crate::mix::Mix;
use crate::retiring::Departure;
use crate::simulation::Simulation;

impl Mix {
    /// For a mix with SQL clients. Every owner accepts writes from every site, and gets them.
    pub fn with_forwarding(mut self) -> Self {
        let placement = self.placements()[0];
        let sites = || placement.sites().map(|site| placement.site_name(site).to_owned()).collect();
        let accepted =
            AcceptedWrites::from_iter(placement.owners().map(|it| (placement.owner_name(it).to_owned(), sites())));
        let accept = |plan: &mut Plan| plan.settings.accepts_writes = Some(accepted.clone());
        self.earlier_plans.iter_mut().chain([&mut self.plan]).map(Arc::make_mut).for_each(accept);
        if let Some(Departure { first, last, retirement, .. }) = &mut self.departure {
            [Arc::make_mut(first), Arc::make_mut(last), &mut retirement.last].into_iter().for_each(accept);
        }
        // A plan travels whole.
        self.tuning.sizes.entry_bytes += 20 * accepted.len() * accepted.len();
        self
    }

    pub(crate) fn has_forwarding(&self) -> bool {
        self.plan.settings.accepts_writes.is_some()
    }
}

impl Drawing<'_> {
    /// Makes a `request` that was drawn for this site fit for a client at another. Only what that holds is read before the receipt,
    /// which shows where it belongs.
    pub fn for_client_at(&mut self, client: SiteId, mut request: Request) -> Request {
        let lacks = |table: &str, owner: Option<&str>| {
            owner.is_none_or(|owner| held(self.placement, client, table).all(|(it, _)| it != owner))
        };
        request.statements.retain(|it| !it.changes_schema());
        let at = request.statements.iter().position(|it| matches!(it, Statement::Receipt { .. })).expect("it writes");
        let first = request.statements.iter().position(|it| it.written_key().is_some() || it.reads(lacks));
        request.statements.swap(at, first.unwrap_or(at).min(at));
        let after = request.after.filter(|&(index, _)| index < request.statements.len());
        Request { after, is_forwarded: true, ..request }
    }
}

impl Simulation {
    /// The site whose rows a client at `site` writes next, if that is to be another. A retired site's are still written.
    pub(super) fn draw_owner(&mut self, site: SiteId, placement: &Placement) -> Option<SiteId> {
        if !self.mix.has_forwarding() || !self.dice.chance(0.5) {
            return None;
        }
        let is_fit = |&other: &SiteId| {
            let has_rows = held(placement, other, "receipts").any(|(_, mode)| mode.is_writable());
            other != site && has_rows && !self.is_given_up(other)
        };
        let others = Vec::from_iter(placement.sites().filter(is_fit));
        (!others.is_empty()).then(|| self.dice.pick(&others))
    }

    /// The disks of a lost site may show a commit that is lost with it, so a repeat at its heir would seem to be a second.
    pub(crate) fn is_given_up(&self, site: SiteId) -> bool {
        self.mix.departure.as_ref().is_some_and(|it| it.is_lost && it.site == site)
            && self.retiring.first_asked_at.is_some()
    }

    /// Has another client repeat what client `index` was about to, at whatever site that is.
    pub(super) fn pass_repeat_on(&mut self, index: usize) {
        let Some((number, _)) = self.sql().clients[index].next else { return };
        let request = &self.sql().requests[number];
        // The rows that a sum covers depend on the client's site.
        let is_portable = !request.statements.iter().any(|it| matches!(it, Statement::Sum(_)));
        if !(request.is_forwarded && is_portable && !request.attempts.is_empty()) || self.is_healed {
            return;
        }
        let count = self.sql().clients.len();
        let other = self.dice.below(count);
        let clients = &mut self.sql().clients;
        if !clients[other].is_reader && clients[other].next.is_none() {
            clients[other].next = clients[index].next.take();
        }
    }
}

/// Whether the site that runs a sum for a client at another cannot use all that the client's site holds.
pub fn cannot_sum(placement: &Placement, [client, owner]: [SiteId; 2], statement: &Statement) -> bool {
    let is_usable = |table, it| held(placement, owner, table).any(|(held, mode)| held == it && mode != Mode::Report);
    matches!(statement, Statement::Sum(table) if held(placement, client, table).any(|(it, _)| !is_usable(table, it)))
}

/// Whether `attempt` is a repeat at another site than the request was drawn for, which may lack what it reads first.
pub fn has_moved(request: &Request, attempt: &Attempt) -> bool {
    request.is_forwarded && attempt.node.site != request.attempts[0].node.site
}
