//! Lets this site's writers, and other sites', go on while a site is lost. All of it is policy.
//!
//! [`suspensions`] ends a lost holder's being an eager peer. [`panel`] gives this site witnesses, and [`vouching`] is its duty as
//! a witness of others.

mod panel;
mod suspensions;
mod vouching;

use std::time::Duration;

use tidemark_base::{Moment, SiteId};

use self::vouching::Vouching;
use super::intents::IntentClaim;
use super::{Host, Leader};

#[derive(Default)]
pub(super) struct Outages {
    /// The intent on every key, under which the panel is to be ended, and when that was declared.
    dismissal: (IntentClaim, Moment),
    vouching: Vouching,
    look_at: Moment,
}

impl Leader {
    pub fn handle_stand_in(&mut self, now: Moment, from: SiteId, echo: Moment, doubt: Duration) {
        self.contacts.note_stand_in(now, from, echo, doubt);
        self.scheduler.note_ping(from);
    }

    pub(super) fn review_outages(&mut self, host: &mut Host) {
        // At every poll, so that no write is refused for a silence that ends in a suspension.
        self.suspend_lost_peers(host);
        if host.now < self.outages.look_at || self.recognition.is_waiting() {
            return;
        }
        self.outages.look_at = host.now + self.context.tuning.clocks.mark_interval;
        self.resume_peers(host);
        self.pending.release_kept_intents(host.now);
        self.review_panel(host);
        self.vouch_for_silent_owners(host);
    }
}
