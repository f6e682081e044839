//! Keeps this site's writers off the keys that a [long transaction](super::long) has read, while it runs once more. All other
//! writes go on. That run is optimistic like the first and is checked in the same way, so nothing here bears on safety.

use std::time::Duration;

use tidemark_base::{Fragment, LayoutId, Mode, Moment, Span};

use super::transaction::Transaction;
use super::waiting::TransactionId;
use crate::context::Context;
use crate::leader::pending::Pending;
use crate::run::{Ran, ReadIndex};
use crate::site::Frontier;

pub(super) struct KeyHold {
    pub id: TransactionId,
    keys: ReadIndex,
    pub since: Moment,
    /// What was left of the site's rest, if it has interrupted that.
    pub rest_owed: Duration,
    pub has_run: bool,
}

impl KeyHold {
    pub fn new(id: TransactionId, keys: ReadIndex, since: Moment, rest_owed: Duration) -> Self {
        Self { id, keys, since, rest_owed, has_run: false }
    }

    /// Whether a hold would most likely let a run like `ran` commit. It cannot keep other sites' writes out, and does not
    /// last through a wait for a fence or a turn.
    pub fn would_do(context: &Context, frontier: &Frontier, ran: &Ran) -> bool {
        let is_users = |fragment: &Fragment| fragment.table.layout >= LayoutId::PRIVATE;
        let is_own = |fragment| context.holding(fragment).is_some_and(|holding| holding.mode == Mode::Own);
        let needs_no_fence = |fragment| {
            frontier.own.late.contains_key(&fragment)
                || context.holding(fragment).is_some_and(|holding| holding.eager_peers.is_empty())
                    && !ran.reads.fragments().any(|read| frontier.own.late.contains_key(&read))
        };
        let written = ran.writes.fragments().chain(ran.ranges().iter().map(Span::fragment));
        ran.schema_change.is_none()
            && ran.reads.fragments().filter(is_users).all(is_own)
            && written.filter(is_users).all(needs_no_fence)
    }

    /// An optimistic run reads only the store, so it must not begin before that has the last writes to its keys.
    pub fn awaits_store(&self, pending: &Pending) -> bool {
        pending.overlay.keys().any(|key| self.keys.contains(key))
            || pending.overlay.large_updates.iter().any(|update| self.keys.overlaps(update))
    }

    /// Whether `ran` writes any of the keys, or asks for a lease on one.
    pub fn is_in_way(&self, it: &Transaction, ran: &Ran) -> bool {
        let leased = it.joining().into_iter().flat_map(|(_, rows)| rows);
        ran.writes.keys().chain(leased).any(|key| self.keys.contains(key))
    }
}
