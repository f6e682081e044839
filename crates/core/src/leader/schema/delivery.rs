//! Keeps a prepared change from being proposed until the holders of its rows have the stream up to it.
//!
//! The change travels direct and the stream perhaps through relays, so the change could otherwise outlive its site without the
//! transactions before it. A constraint would then stand over rows that were mended for it in vain, and the change's own rows,
//! with their index entries, would replace versions that the holder never had.
//!
//! The change is fenced by now, so a holder that is silent or far behind is not waited for. If the site is then lost as well,
//! that holder's copy counts as incomplete, provided that it can tell.

use std::collections::BTreeMap;

use tidemark_base::{Moment, Position, SiteId};
use tidemark_wire::stream::StreamNumber;

use crate::leader::contacts::Contacts;
use crate::leader::sender::Sender;
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Delivery {
    /// Of the prepared rows that the rest is about.
    position: Position,
    deadline: Moment,
    /// The holders that are waited for, each with how far it must confirm the stream.
    due: BTreeMap<SiteId, StreamNumber>,
}

impl Delivery {
    /// Whether the change that the site's log has prepared must wait.
    pub fn is_awaited(&mut self, now: Moment, replica: &Replica, sender: &Sender, contacts: &Contacts) -> bool {
        let Replica { state, context, .. } = replica;
        let Some(rows) = &state.frontier.own.prepared else { return false };
        if self.position != rows.position {
            let holders = rows.spans.iter().flat_map(|span| context.holders_of_rows(span.fragment()));
            let due = holders.filter_map(|holder| Some((*holder, state.outbox.holders.get(holder)?.addressed)));
            *self = Self { position: rows.position, deadline: now + context.tuning.wait_max / 2, due: due.collect() };
        }
        self.due.retain(|&holder, due| sender.confirmed_by(holder) < Some(*due) && !contacts.is_silent(now, holder));
        !self.due.is_empty() && now < self.deadline
    }
}
