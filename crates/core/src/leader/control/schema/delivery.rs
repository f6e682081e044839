//! Keeps a prepared change from being proposed until the holders of its rows have the stream up to it.
//!
//! The change travels direct and the stream perhaps through relays, so the change could otherwise outlive its site without the
//! transactions before it. A constraint would then stand over rows that were mended for it in vain, and the change's own rows,
//! with their index entries, would replace versions that the holder never had.
//!
//! The change is fenced by now, so a holder that is silent or far behind cannot be waited for. The site makes the number void
//! instead, and the transaction runs again. A change that has no fence must not need any one site, and is proposed all the same.
//! Either kind is made void if its client's timeout ends during the wait.

use std::collections::BTreeMap;

use tidemark_base::{Moment, Position, SiteId};
use tidemark_wire::stream::StreamNumber;

use crate::leader::contacts::Contacts;
use crate::leader::streams::sender::Sender;
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Delivery {
    /// Of the prepared rows that the rest is about.
    position: Position,
    began: Moment,
    /// The holders that are waited for, each with how far it must confirm the stream.
    due: BTreeMap<SiteId, StreamNumber>,
}

/// What is to become of the change that the site's log has prepared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clearance {
    Propose,
    Wait,
    GiveUp,
}

impl Delivery {
    pub fn clear(
        &mut self,
        now: Moment,
        timeout_at: Option<Moment>,
        replica: &Replica,
        sender: &Sender,
        contacts: &Contacts,
    ) -> Clearance {
        let Replica { state, context, .. } = replica;
        let Some(rows) = &state.frontier.own.prepared else { return Clearance::Propose };
        if self.position != rows.position {
            let holders = rows.spans.iter().flat_map(|span| context.holders_of_rows(span.fragment()));
            let due = holders.filter_map(|holder| Some((*holder, state.outbox.holders.get(holder)?.addressed)));
            *self = Self { position: rows.position, began: now, due: due.collect() };
        }
        self.due
            .retain(|&holder, due| context.placement().has_site(holder) && sender.confirmed_by(holder) < Some(*due));
        let may_come = |&holder: &SiteId| {
            let round_trip = contacts.round_trip(holder).unwrap_or(context.plan.round_trip(context.site, holder));
            !contacts.is_silent(now, holder)
                && now.since(self.began) < (2 * round_trip).max(context.tuning.timeouts.wait_max / 2)
        };
        match state.frontier.changes.fence_of(context.site) {
            Some(_) if !self.due.keys().all(may_come) => Clearance::GiveUp,
            _ if !self.due.keys().any(may_come) => Clearance::Propose,
            _ if timeout_at.is_some_and(|at| now >= at) => Clearance::GiveUp,
            _ => Clearance::Wait,
        }
    }
}
