//! A run's side of [`crate::activity`].

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Drawn;
use crate::activity::{Errand, Listing, Signal, Topic};

impl Drawn {
    /// None if the session has yet to fetch it.
    pub(crate) fn listing(&mut self, topic: Topic) -> Option<Arc<Listing>> {
        let listing = self.supply.errands.as_ref().and_then(|done| Some(done.listings.get(&topic)?.0.clone()));
        if listing.is_none() && self.shortfall.lock.is_none() {
            self.shortfall.errand = Some(Errand::List(topic));
        }
        listing
    }

    /// The run goes on, so that one errand takes all its signals. After a lock that it lacks, what it does means nothing.
    pub(crate) fn signal(&mut self, signal: Signal) {
        let is_due = self.supply.errands.as_ref().is_some_and(|done| !done.sent.contains(&signal));
        if is_due
            && self.shortfall.lock.is_none()
            && let Errand::Send(signals) = self.shortfall.errand.get_or_insert(Errand::Send(BTreeSet::new()))
        {
            signals.insert(signal);
        }
    }
}
